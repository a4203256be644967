#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/status/statusor.h>

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "tools/transfer/follow.h"
#include "tools/transfer/redis/change_feed.h"
#include "tools/transfer/redis/reader.h"
#include "tools/transfer/redis/target.h"

namespace gimbal::transfer {

// Keeps some slots of Gimbal equal to those of one Redis primary. The replication stream says which
// keys have changed, and their present values are then copied, so copying a key twice is harmless.
// See journal/following-redis.md.
//
// Invariants:
// - A key that has changed since it was last read is in `changed_`, or its change is in the stream
//   after `position_`. Whenever that cannot be kept, the follower starts over.
// - A key leaves `changed_` only when Gimbal has stored it.
class Follower {
 public:
  Follower(Endpoint primary, const SlotSet& slots, const FollowOptions& options, Target& target,
           FollowTally& tally)
      : primary_(std::move(primary)),
        slots_(slots),
        options_(options),
        target_(target),
        tally_(tally) {}

  // Copies the keys that have changed, and copies or verifies some thousands of others. After a
  // failure it may be called again.
  absl::Status Step();
  // Fails unless the primary agrees with the layout, and is not handing any slot over.
  absl::Status Confirm(const Layout& layout);

  const SlotSet& slots() const { return slots_; }
  FollowStage stage() const { return stage_; }
  // Every write that Redis had made by this time has been copied, once the stage is past kCopying.
  Instant in_step_at() const { return in_step_at_; }
  // When a write was last seen that cannot have been an expiry.
  Instant written_at() const { return written_at_; }

 private:
  absl::Status Advance();
  absl::Status Connect();
  absl::Status Subscribe(const StreamPosition& end);
  void StartOver(std::string_view why);
  // Returns whether it got to the end, which it does unless too many keys have changed.
  absl::StatusOr<bool> ReadStream(const StreamPosition& end);
  void NoteChanged(std::string_view key);
  void JudgeSuspects();
  absl::StatusOr<std::vector<std::string>> ScanSome(ScanCursor& cursor, size_t count);
  absl::Status CopyChanged();
  absl::Status Copy(const Value& value);
  void StartVerifying();
  absl::Status VerifySome(size_t count);
  absl::Status FindDifferent(std::span<const std::string> keys);
  absl::Status FindExtra(std::span<const std::string> keys);

  const Endpoint primary_;
  const SlotSet slots_;
  const FollowOptions& options_;
  Target& target_;
  FollowTally& tally_;

  std::optional<Reader> reader_;
  std::optional<ChangeFeed> feed_;
  std::optional<StreamPosition> position_;
  absl::flat_hash_set<std::string> changed_;
  size_t changed_bytes_ = 0;
  Instant in_step_at_;
  Instant written_at_;

  FollowStage stage_ = FollowStage::kCopying;
  // Through Redis's keys, both to copy and to verify.
  ScanCursor scan_;
  // Through Gimbal's keys, to verify.
  Target::Listing listing_;
  // Keys that were found to differ. That is a fault only if the stream shows no change to them.
  absl::flat_hash_set<std::string> suspects_;
  bool found_differences_ = false;
};

}  // namespace gimbal::transfer
