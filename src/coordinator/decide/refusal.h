#pragma once

#include <absl/status/status.h>
#include <fmt/format.h>

#include <utility>

namespace gimbal::coordination {

// Tells an operator why a request was not carried out, when repeating it would not help.
template <typename... Args>
absl::Status Refusal(fmt::format_string<Args...> format, Args&&... args) {
  return absl::FailedPreconditionError(fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace gimbal::coordination
