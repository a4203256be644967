#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <span>
#include <string>
#include <vector>

#include "transfer/file/file_reader.h"
#include "transfer/redis/target_clock.h"

namespace gimbal::transfer {

// Of keys' names, types, contents and deadlines. It is a sum over their elements, so it depends
// neither on the order of those nor on how they are cut into parts.
struct Fingerprint {
  uint64_t sum = 0;
  // Of any key or field.
  WallMs first_deadline = INT64_MAX;

  // Takes a string, or a collection as collection::PartWriter gives it. What expires by `horizon`
  // is left out of the sum.
  void Add(const Record& record, WallMs horizon = 0);
};

// Compares some slots of the cluster with a snapshot of their source, while that may go on being
// written. A key that was copied since the snapshot was asked for must be as it was read then, and
// any other as in the snapshot. Of those others it keeps only a sum for each slot.
//
// The sides are read at different times, so what expires meanwhile cannot be compared.
class Comparison {
 public:
  struct Counts {
    Tally compared;
    // They were about to expire, or were rewritten while they were read.
    uint64_t passed_over = 0;
  };

  // For every key that is copied from before the snapshot is asked for. One that is gone has an
  // empty fingerprint.
  void OnCopied(std::string_view key, const Fingerprint& read);

  // The cluster must have the snapshot's last write, and nothing may be copied during the call.
  // `expected` is about how long that will take.
  absl::Status ReadCluster(const Options& options, std::vector<Slot> slots, TargetClock& clock,
                           Duration expected);
  // Once all that had changed by the end of ReadCluster() has been copied.
  absl::Status CheckCopiedKeys() const;
  // After all slots have been read; OnCopied() may run beside it. The tally has what Gimbal cannot
  // hold.
  absl::StatusOr<Tally> CheckSnapshot(Windows& snapshot, size_t threads) const;

  const Counts& counts() const { return counts_; }

 private:
  struct CopiedKey {
    Fingerprint read;
    Fingerprint found;
  };
  struct SlotState {
    absl::flat_hash_map<std::string, CopiedKey> copied;
    // The cluster's side. What expires by the horizon is left out of both.
    bool is_read = false;
    WallMs horizon = 0;
    Fingerprint others;
    Counts counts;
  };

  Tally ReadSlot(std::span<const std::string_view> runs);
  void EndSlot(SlotState& state);

  std::vector<SlotState> slots_{kSlotCount};
  // Copied keys that differ. A large one that changed while it was read may, and is copied again.
  absl::flat_hash_set<std::string> suspects_;
  Counts counts_;
};

}  // namespace gimbal::transfer
