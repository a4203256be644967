#pragma once

// A history in a file: a header, then Operations as they lie in memory.

#include <absl/status/statusor.h>

#include <fstream>
#include <span>
#include <string>
#include "check/judge/judge.h"
#include "check/workload/workload.h"

namespace gimbal::check {

class RecordingWriter {
 public:
  // Times are this machine's time since boot or, with `wall_clock`, since 1970.
  static absl::StatusOr<RecordingWriter> Create(const std::string& path,
                                                const WorkloadOptions& workload, bool wall_clock);

  void Add(const Operation& op);
  // A recording that was never finished lacks writes that others saw, and is not judged. Nor is one
  // that has lost its end since.
  absl::Status Finish();

 private:
  std::ofstream file_;
  uint64_t operations_ = 0;
};

// Judges the recordings as one history, a few ranges of slots at a time so that memory does not
// grow with their length. Counterexamples count time from the first request.
absl::StatusOr<Verdict> JudgeRecordings(std::span<const std::string> paths, JudgeOptions options,
                                        size_t operations_in_memory_max = 4'000'000);

}  // namespace gimbal::check
