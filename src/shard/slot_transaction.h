#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstddef>
#include <string>
#include <vector>

#include "shard/earlier_runs.h"
#include "shard/hot_keys.h"
#include "tablet/log/admission.h"
#include "tablet/log/replica.h"
#include "tablet/slots/deletion_counts.h"
#include "tablet/slots/glimpses.h"
#include "tablet/slots/missed_key.h"
#include "tablet/slots/slot_table.h"
#include "tablet/transaction.h"

namespace gimbal {

// One run of a command at a member, and the account of what it touched, from which the caller
// decides what its reply must wait for. Reused, so that a read allocates nothing.
class SlotTransaction final : public Transaction {
 public:
  enum class View {
    // Only an owner may read past pending entries, and only past those that it ordered itself:
    // nobody else can have seen them commit.
    kCommitted,
    kLatest,
  };

  SlotTransaction(Context& context, SlotTable& slots, const HotKeys* hot_keys = nullptr)
      : context_(context),
        hot_keys_(hot_keys),
        slots_(slots),
        deletions_(slots.deletions()),
        brief_slots_(slots.brief_slots()),
        glimpses_(slots.glimpses()) {}

  void Begin(const Replica& replica, Slot slot, const Copy& copy, View view);
  // For the rest of this run, Now() is no later than this.
  void LimitNow(WallMs now) { now_max_ = std::min(now_max_, now); }
  // For a request that has run before.
  void Resume(const EarlierRuns& earlier) { runs_ = earlier; }
  // With what this run has added.
  const EarlierRuns& runs() const { return runs_; }

  uint64_t StampOf(const Key& key) override;
  std::optional<uint32_t> Scan(uint32_t hash_from, size_t count,
                               absl::FunctionRef<void(const Record&)> visit) override;
  SnapshotStep ReadSnapshot(const SnapshotCursor& cursor) override;
  KeyCount CountKeysToEndOfTablet(Counted counted) override;
  DiskCount CountDisks(Slot last_slot, Version after, Version version) override;
  size_t CountKeysOfSlot() override { return CountKeys({slot_, slot_}, Counted::kAsRead).keys; }
  uint64_t RecentRequestsFor(const Key& key) const override {
    return hot_keys_ == nullptr ? 0 : hot_keys_->RequestsFor(key.bytes, context_.clock.Now());
  }
  uint32_t ScanPositionOf(const Key& key) const override {
    return copy_->records->IndexHashOf(key);
  }
  RegionRole role() const override { return replica_->role(); }
  SlotRange StartedTablet() override {
    if (!replica_->HasStarted()) missed_slot_ = slot_;
    return replica_->ref().slots;
  }
  void AskForRole(RegionRole role) override { wanted_role_ = role; }
  void AwaitEpoch(Epoch least) override { wanted_epoch_ = least; }
  void NoteGoal(const Key& page, std::string_view goal) override;
  void NoteExpiry(const Key& key) override {
    if (key.space == KeySpace::kUser) expired_.emplace_back(key.bytes);
  }
  size_t WrittenBytes() const override { return written_bytes_; }
  void DiscardWrites() override;
  size_t Savepoint() const override { return writes_.size(); }
  void RollBackTo(size_t savepoint) override;
  Version WriteVersion() const override {
    return Version{static_cast<uint64_t>(Next(replica_->last())) + skipped_versions_};
  }
  void SkipVersions(size_t count) override;
  // A log has no gaps, so each version that is skipped needs an entry, which changes no key.
  Entry FillerAt(Version version) const;
  Epoch LastRecovery() const override { return slots_[slot_].recovered; }
  bool IsShortOfMemory() const override;
  bool ReadsAhead() const override { return runs_.IsChasing() && missed_.size() == 1; }
  uint64_t RandomSeed() override;
  int64_t TimeToShow(int64_t now) override;
  WallMs Now() const override {
    return runs_.as_of == 0 ? Present() : std::min(Present(), runs_.as_of);
  }
  WallMs Present() const override { return std::min(ReadTime().earliest, now_max_); }
  WallMs LatestNow() const override { return ReadTime().latest; }
  const Clock& clock() const override { return context_.clock; }

  // The keys that were needed and have not arrived. If there are any, the run must be discarded.
  const std::vector<MissedKey>& missed() const { return missed_; }
  // Nor does it if it scanned or counted this slot, which is still filling or whose epoch has not
  // started; or if it needed the time before this shard had heard its peers' clocks.
  std::optional<Slot> missed_slot() const { return missed_slot_; }

  const std::optional<RegionRole>& wanted_role() const { return wanted_role_; }
  Epoch wanted_epoch() const { return wanted_epoch_; }

  // Whether the command read any key. A plain SET does not.
  bool looked_up() const { return looked_up_; }

  // The lookups of users' keys, by whether the key was there.
  uint32_t hits() const { return hits_; }
  uint32_t misses() const { return misses_; }
  // The keys that it deleted because they had expired.
  uint32_t expired_keys() const { return expired_keys_; }
  // After a run that was refused: the keys in which it had met an expiry.
  std::vector<std::string> TakeExpiredInVain() { return std::exchange(expired_in_vain_, {}); }

  // The newest pending entry that the command read, if any.
  Version depends_on() const { return depends_on_; }
  // That entry's slot. Only a count can depend on another slot than its own.
  Slot depends_on_slot() const { return depends_on_slot_; }

  // Reading an expired record is a write too: only a logged deletion makes it absent.
  bool wrote() const { return !writes_.empty(); }
  // What the entry would ask of each member's memory.
  Demand MemoryDemand();
  // The size of the records that it replaces, counting only those with later versions than that.
  size_t ReplacedBytes(Version after);
  Entry TakeEntry();

 private:
  struct KeyHash {
    size_t operator()(const Key& key) const { return HashOf(key); }
  };

  std::optional<Record> DoGet(const Key& key, Version since) override;
  void DoPut(const Key& key, ValueType type, std::string_view value, WallMs expires_at,
             Growth growth) override;
  void DoDelete(const Key& key) override;

  Instant Moment() const;
  const ClusterClock::Time& ReadTime() const;
  bool HasExpired(const Record& record) const;
  std::optional<Record> Find(const Key& key, Version since);
  std::optional<Record> FindStored(const Key& key, Version since);
  // Returns the key's live record from before this transaction, if this shard has it.
  std::optional<Record> FindReplaced(const Key& key) const;
  // Those that only pending entries have, with hashes from `from` up to `next`. If they are more
  // than about `count`, the step ends earlier: it lowers `next`, and drops the keys from there on.
  void AddPendingKeys(uint32_t from, size_t count, std::optional<uint32_t>& next,
                      std::vector<Key>& keys);
  KeyCount CountKeys(SlotRange slots, Counted counted);
  // Changes `keys` by what the pending entries of these slots add and delete.
  void CountPendingKeys(SlotRange slots, size_t& keys);
  void Write(const Record& record);
  void IndexWrites();
  void CountDeletions();

  Context& context_;
  const HotKeys* hot_keys_;
  const SlotTable& slots_;
  DeletionCounts& deletions_;
  BriefSlots& brief_slots_;
  const Glimpses& glimpses_;
  const Replica* replica_ = nullptr;
  const Copy* copy_ = nullptr;
  Slot slot_ = 0;
  View view_ = View::kLatest;
  // The clock is read when it is first needed, and most commands never need it.
  mutable std::optional<Instant> moment_;
  mutable std::optional<ClusterClock::Time> time_;
  WallMs now_max_ = 0;
  EarlierRuns runs_;
  uint64_t seeds_given_ = 0;
  uint64_t requests_seeded_ = 0;

  std::vector<MissedKey> missed_;
  // The latest head of a collection with pages that was found only as a glimpse.
  std::optional<MissedKey> glimpsed_head_;
  mutable std::optional<Slot> missed_slot_;
  std::optional<RegionRole> wanted_role_;
  Epoch wanted_epoch_{};
  bool looked_up_ = false;
  uint32_t hits_ = 0;
  uint32_t misses_ = 0;
  uint32_t expired_keys_ = 0;
  Version depends_on_{};
  Slot depends_on_slot_ = 0;
  // One encoded record each. Overwritten ones stay, since views of them may be in use.
  std::vector<std::string> writes_;
  // Brought up to date only when needed, which for a plain SET is never.
  absl::flat_hash_map<Key, size_t, KeyHash> latest_write_;
  size_t writes_indexed_ = 0;
  // Places in `writes_`. A run may be thrown away, and must then have ended nobody's watch.
  std::vector<size_t> uncounted_deletions_;
  size_t written_bytes_ = 0;
  size_t skipped_versions_ = 0;
  // The keys that it deleted, or took fields from, because those had expired.
  std::vector<std::string> expired_;
  // The same, of the writes that were last discarded.
  std::vector<std::string> expired_in_vain_;
  // It has put a record that may add to users' data, as a tombstone or a ONCE record does not.
  bool stored_ = false;
};

}  // namespace gimbal
