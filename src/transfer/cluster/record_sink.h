#pragma once

#include <map>
#include <string>

#include "store/record/record.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {

// How much is read ahead of the cluster: enough that every shard has work in every round.
inline constexpr size_t kReadAheadBytes = 8 * 1024 * 1024;

// Gathers records by slot, and has them stored in the cluster.
class RecordSink {
 public:
  explicit RecordSink(const Options& options);

  absl::Status Add(const Record& record);
  // Returns when all that was added is stored.
  absl::Status Flush();

  Tally& tally() { return tally_; }

 private:
  void Queue(Slot slot, std::string& run);

  const Keep keep_;
  Courier courier_;
  std::map<Slot, std::string> runs_;
  size_t unflushed_bytes_ = 0;
  Tally tally_;
};

}  // namespace gimbal::transfer
