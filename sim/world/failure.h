#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace gimbal::sim {

// Ends a run. Cases are straight-line scripts, so the first broken expectation unwinds them.
class Failure : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename... Args>
void Expect(bool holds, fmt::format_string<Args...> otherwise, Args&&... args) {
  if (!holds) throw Failure(fmt::format(otherwise, std::forward<Args>(args)...));
}

}  // namespace gimbal::sim
