#pragma once

// How the admin API's refusals travel over HTTP.

#include <absl/status/status.h>

namespace gimbal {

// Browsers let no page send a header whose name starts like this.
inline constexpr const char* kNotABrowserHeader = "Sec-Gimbal-Client";

inline constexpr int kHttpOk = 200;
inline constexpr int kHttpRedirect = 307;
inline constexpr int kHttpUnauthorized = 401;
inline constexpr int kHttpForbidden = 403;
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
