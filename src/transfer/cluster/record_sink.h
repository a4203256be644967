#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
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
  // Has the cluster drop the collections of which it has only some parts, if it can be reached.
  // They are hidden, and would keep their memory for minutes.
  ~RecordSink();

  // The parts of a collection must come in their order.
  absl::Status Add(const Record& record);
  // What is added to the slot from now on goes in another command.
  void EndRun(Slot slot);
  // Returns when all that was added is stored, and fails if a recovery may have undone some.
  absl::Status Flush();
  absl::StatusOr<Epoch> LastRecoveryOf(Slot slot);

  Tally& tally() { return tally_; }

 private:
  struct Part {
    std::string key;
    bool is_last = false;
    uint32_t number = 0;
  };

  void Queue(Slot slot, std::string& run, std::optional<Part> part = std::nullopt);
  absl::Status Deliver();
  absl::Status OnStored(Slot slot);

  const CourierOptions cluster_;
  const Keep keep_;
  // Tells the parts of collections that this sends from those of any other load.
  const uint64_t load_id_;
  Courier courier_;
  std::map<Slot, std::string> runs_;
  // For each of the courier's jobs, in its order, the part that it carries.
  std::map<Slot, std::deque<std::optional<Part>>> queued_;
  // The keys of the collections that have begun to arrive, and have not ended.
  std::set<std::string> unfinished_;
  // How many parts were added, of each collection that has more to come.
  std::map<std::string, uint32_t> parts_added_;
  size_t unflushed_bytes_ = 0;
  Tally tally_;
};

}  // namespace gimbal::transfer
