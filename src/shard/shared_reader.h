#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "shard/hot_keys.h"
#include "shard/membership_lease.h"
#include "shard/request.h"
#include "shard/shard_group.h"
#include "tablet/context.h"
#include "tablet/log/promises.h"
#include "tablet/transaction.h"

namespace gimbal {

// Runs reads on the thread that received them, whichever of the server's shards holds their slot.
// It answers only where the Executor would give the same reply at once, and declines all else.
//
// Under the slot's latch it sees the records, the entries in doubt, the fill's state and the epoch
// as of one moment. It checks that epoch's promises after the values have been read.
class SharedReader final : private Transaction {
 public:
  // `context` and `lease` are this thread's own. Their time and their lease hold for the server.
  SharedReader(const Context& context, const MembershipLease& lease, ShardGroup& group)
      : context_(context), lease_(lease), group_(group) {}

  // Unless it is answered, nothing has been appended to `out`.
  enum class Outcome : uint8_t { kAnswered, kDeclined, kCostly };
  Outcome TryRead(uint16_t shard, const Call& call, Args args, std::string& out);

  // An estimate for the last call.
  Duration work() const { return work_; }
  const KeyCounts& key_counts() const { return key_counts_; }

 private:
  Outcome RunLatched(SharedSlot& slot, const Call& call, Args args, Reply& reply);
  bool MayAnswer(const Promises& promises, const Route& route) const;
  Instant Moment() const;
  const ClusterClock::Time& ReadTime() const;
  [[noreturn]] void Decline() const;

  std::optional<Record> DoGet(const Key& key, Version since) override;
  WallMs Now() const override { return ReadTime().earliest; }
  WallMs LatestNow() const override { return ReadTime().latest; }
  const Clock& clock() const override { return context_.clock; }
  uint32_t ScanPositionOf(const Key& key) const override {
    return slot_->records->IndexHashOf(key);
  }
  size_t WrittenBytes() const override { return 0; }
  void DiscardWrites() override {}
  size_t Savepoint() const override { return 0; }
  void RollBackTo(size_t /*savepoint*/) override {}

  // These need the slot's own thread.
  uint64_t StampOf(const Key& /*key*/) override { Decline(); }
  std::optional<uint32_t> Scan(uint32_t /*hash_from*/, size_t /*count*/,
                               absl::FunctionRef<void(const Record&)> /*visit*/) override {
    Decline();
  }
  SnapshotStep ReadSnapshot(const SnapshotCursor& /*cursor*/) override { Decline(); }
  KeyCount CountKeysToEndOfTablet(Counted /*counted*/) override { Decline(); }
  size_t CountKeysOfSlot() override { Decline(); }
  uint64_t RecentRequestsFor(const Key& /*key*/) const override { Decline(); }
  DiskCount CountDisks(Slot /*last_slot*/, Version /*after*/, Version /*version*/) override {
    Decline();
  }
  Version WriteVersion() const override { Decline(); }
  void DoPut(const Key& /*key*/, ValueType /*type*/, std::string_view /*value*/,
             WallMs /*expires_at*/, Growth /*growth*/) override {
    Decline();
  }
  void DoDelete(const Key& /*key*/) override { Decline(); }

  const Context& context_;
  const MembershipLease& lease_;
  ShardGroup& group_;
  KeyCounts key_counts_;
  HotKeys::Sampler sampler_;

  // Of the present run.
  const SharedSlot* slot_ = nullptr;
  mutable std::optional<Instant> moment_;
  mutable std::optional<ClusterClock::Time> time_;
  mutable bool declined_ = false;
  uint32_t lookups_ = 0;
  uint32_t hits_ = 0;
  uint32_t misses_ = 0;
  Duration work_{};
};

}  // namespace gimbal
