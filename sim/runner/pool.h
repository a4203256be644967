#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/fields.h"
#include "sim/runner/case.h"

namespace gimbal::sim {

// A case, and the seed of its world.
struct Trial {
  const Case* what;
  uint64_t seed;
  // The safety rule that is switched off, if any. Only in the "planted" build.
  std::string_view bug;
};

// The flags that run it again.
std::string HowToRepeat(const Trial& trial);

struct Result {
  // Empty if it passed.
  std::string failure;
  uint64_t fingerprint = 0;
  Tally tally;
  Duration simulated{};
  uint64_t events = 0;
  std::vector<std::string> marks;
  Duration processor_time{};
  GIMBAL_FIELDS(failure, fingerprint, tally, simulated, events, marks, processor_time)

  std::string_view headline() const {
    return std::string_view(failure).substr(0, failure.find('\n'));
  }
};

Result RunTrial(const Trial& trial, Verbosity verbosity);

// Runs the trials in `jobs` child processes, so that one that trips a CHECK or hangs is reported as
// failed and the rest go on. Results come in any order; return false to stop early.
void RunInPool(std::span<const Trial> trials, size_t jobs,
               const std::function<bool(const Trial&, const Result&)>& on_result);

}  // namespace gimbal::sim
