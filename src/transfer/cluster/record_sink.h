#pragma once

#include <deque>
#include <map>
#include <string>

#include "store/record/record.h"
#include "transfer/cluster/record_loader.h"

namespace gimbal::transfer {

// For records that come one at a time. It gathers them by slot, and has them stored in the cluster.
class RecordSink final : private RecordSource {
 public:
  explicit RecordSink(const Options& options) : loader_(options) {}

  // The parts of a collection must come in their order.
  absl::Status Add(const Record& record);
  // What is added to the slot from now on goes in another command.
  void EndRun(Slot slot);
  // Returns when all that was added is stored.
  absl::Status Deliver();
  // The same, but it also fails if a recovery may have undone some.
  absl::Status Flush();
  absl::StatusOr<Epoch> LastRecoveryOf(Slot slot);

  Tally& tally() { return tally_; }

 private:
  absl::Status NextRun(Slot slot, std::string& run) override;

  RecordLoader loader_;
  // Only a slot's last run can be empty.
  std::map<Slot, std::deque<std::string>> runs_;
  size_t unflushed_bytes_ = 0;
  Tally tally_;
};

}  // namespace gimbal::transfer
