#pragma once

// How the admin API's refusals travel over HTTP.

#include <absl/status/status.h>

namespace gimbal {

inline constexpr int kHttpOk = 200;
inline constexpr int kHttpRedirect = 307;
inline constexpr int kHttpUnavailable = 503;

inline int HttpStatusOf(const absl::Status& status) {
  switch (status.code()) {
    case absl::StatusCode::kInvalidArgument:
      return 400;
    case absl::StatusCode::kNotFound:
      return 404;
    case absl::StatusCode::kUnavailable:
      return kHttpUnavailable;
    default:
      return 409;
  }
}

}  // namespace gimbal
