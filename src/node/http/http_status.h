#pragma once

// How the admin API's refusals travel over HTTP.

#include <absl/status/status.h>

namespace gimbal {

// Browsers let no page send a header whose name starts like this.
inline constexpr const char* kNotABrowserHeader = "Sec-Gimbal-Client";

inline constexpr int kHttpOk = 200;
inline constexpr int kHttpRedirect = 307;
inline constexpr int kHttpBadRequest = 400;
inline constexpr int kHttpUnauthorized = 401;
inline constexpr int kHttpForbidden = 403;
inline constexpr int kHttpNotFound = 404;
inline constexpr int kHttpTooLarge = 413;
inline constexpr int kHttpUriTooLong = 414;
inline constexpr int kHttpUnavailable = 503;

inline int HttpStatusOf(const absl::Status& status) {
  switch (status.code()) {
    case absl::StatusCode::kInvalidArgument:
      return kHttpBadRequest;
    case absl::StatusCode::kNotFound:
      return kHttpNotFound;
    case absl::StatusCode::kUnavailable:
      return kHttpUnavailable;
    default:
      return 409;
  }
}

}  // namespace gimbal
