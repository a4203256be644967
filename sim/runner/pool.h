#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/fields.h"
#include "sim/runner/case.h"

namespace gimbal::sim {

// A case, and the seed of its world.
struct Trial {
  const Case* what;
  uint64_t seed;
};

struct Result {
  // Empty if it passed.
  std::string failure;
  uint64_t fingerprint = 0;
  Tally tally;
  Duration simulated{};
  uint64_t events = 0;
  std::vector<std::string> marks;
  GIMBAL_FIELDS(failure, fingerprint, tally, simulated, events, marks)
};

Result RunTrial(const Trial& trial, Verbosity verbosity);

// Runs the trials in `jobs` child processes, so that one that trips a CHECK or hangs is reported as
// failed and the rest go on. Results come in any order; return false to stop early.
void RunInPool(std::span<const Trial> trials, size_t jobs,
               const std::function<bool(const Trial&, const Result&)>& on_result);

}  // namespace gimbal::sim
