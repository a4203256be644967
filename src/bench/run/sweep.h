#pragma once

// Passes over many keys, each written or read once, as fast as the servers allow.

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <vector>

#include "bench/run/plan.h"
#include "bench/workload/answer_checker.h"

namespace gimbal::bench {

struct Audit {
  uint64_t keys = 0;
  uint64_t faults = 0;  // Keys with a wrong answer, or with none.
  std::vector<std::string> examples;
};

// Writes the workload's keys in the plan's swept slots. Returns the bytes of the keys and values.
absl::StatusOr<uint64_t> Load(const Plan& plan);

// Reads the keys that Load() writes. Each must have a whole value that some run wrote to it.
Audit Verify(const Plan& plan);

// Reads the keys that `checker` has seen written. None may be older than its last acknowledged
// write.
Audit ReadBack(const Plan& plan, const AnswerChecker& checker);

}  // namespace gimbal::bench
