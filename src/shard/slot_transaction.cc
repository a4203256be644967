#include "shard/slot_transaction.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <utility>

#include "base/marks.h"
#include "command/collection/head.h"
#include "command/collection/upkeep.h"
#include "command/data/once_name.h"
#include "tablet/disk_counts.h"
#include "tablet/log/owner.h"

namespace gimbal {
namespace {

// A scan may delete every key that it meets, and all in one entry.
constexpr size_t kScanKeyBytesMax = size_t{256} * 1024;

// Behind more than these, a count waits. They take about 10 ms, so it is never refused as too
// costly.
constexpr size_t kCountedPendingRecordsMax = 50'000;

// And a scan waits if it would take longer than this to pass them. The log is full by then.
constexpr Duration kScannedPendingWorkMax = 18ms;

constexpr Duration kWorkPerScannedKey = 100ns;
// For any entry of the index, also a tombstone or a ONCE record, which yields no key.
constexpr Duration kWorkPerScannedEntry = 20ns;
constexpr Duration kWorkPerCountedSlot = 10ns;
constexpr Duration kWorkPerPendingEntry = 5ns;

// What a record takes besides its encoding: its place in the index, and a share of its segment.
constexpr size_t kRecordOverheadBytes = 16;

constexpr size_t kShortOutcomeBytes = 56;

Record Decoded(std::string_view encoded) { return *TakeRecord(encoded); }

// The keys are in order. If they are too much for one scan, drops the last ones and returns where
// those begin.
std::optional<uint32_t> CutShort(const SlotStore& slot, std::vector<Key>& keys) {
  size_t bytes = 0;
  for (size_t i = 1; i < keys.size(); ++i) {
    bytes += keys[i - 1].bytes.size();
    if (bytes < kScanKeyBytesMax) continue;
    const uint32_t next = slot.IndexHashOf(keys[i]);
    if (next == slot.IndexHashOf(keys[i - 1])) continue;
    keys.resize(i);
    return next;
  }
  return std::nullopt;
}

// See kAfterPendingEntries.
std::optional<Version> PendingEntryToAwait(const Replica& replica, Version asked) {
  const auto bits = static_cast<uint64_t>(asked);
  if ((bits & kAfterPendingEntries) == 0 || Planted("slotsync.passes_pending_entries")) {
    return std::nullopt;
  }
  const Version entry =
      bits == kAfterPendingEntries ? replica.last() : Version{bits & ~kAfterPendingEntries};
  return entry > replica.commit() ? std::optional(entry) : std::nullopt;
}

}  // namespace

void SlotTransaction::Begin(const Replica& replica, Slot slot, const Copy& copy, View view) {
  replica_ = &replica;
  copy_ = &copy;
  slot_ = slot;
  depends_on_slot_ = slot;
  view_ = view;
  moment_.reset();
  time_.reset();
  now_max_ = std::numeric_limits<WallMs>::max();
  runs_ = {};
  seeds_given_ = 0;
  skipped_versions_ = 0;
  missed_.clear();
  glimpsed_head_.reset();
  depends_on_ = {};
  missed_slot_.reset();
  wanted_role_.reset();
  wanted_epoch_ = {};
  looked_up_ = false;
  hits_ = misses_ = 0;
  if (wrote()) DiscardWrites();
}

void SlotTransaction::DiscardWrites() {
  if (std::exchange(writes_indexed_, 0) > 0) latest_write_.clear();
  writes_.clear();
  uncounted_deletions_.clear();
  written_bytes_ = 0;
  expired_in_vain_ = std::exchange(expired_, {});
  expired_keys_ = 0;
  stored_ = false;
}

void SlotTransaction::RollBackTo(size_t savepoint) {
  if (savepoint == writes_.size()) return;
  meter().Charge(static_cast<int64_t>(savepoint) * kWorkPerScannedKey);
  std::vector<std::string> writes = std::exchange(writes_, {});
  const std::vector<std::string> expired = std::exchange(expired_, {});
  std::vector<size_t> deletions = std::exchange(uncounted_deletions_, {});
  std::erase_if(deletions, [&](size_t write) { return write >= savepoint; });
  DiscardWrites();
  uncounted_deletions_ = std::move(deletions);
  writes.resize(savepoint);
  writes_ = std::move(writes);
  for (const std::string& write : writes_) {
    const Record record = Decoded(write);
    written_bytes_ += write.size();
    stored_ |= record.key.space != KeySpace::kOnce && !record.IsTombstone();
  }
  if (Planted("script.rolls_back_an_expiry")) return;
  for (const std::string& key : expired) collection::Expire({key}, *this);
}

Instant SlotTransaction::Moment() const {
  if (!moment_) moment_ = context_.clock.Now();
  return *moment_;
}

const ClusterClock::Time& SlotTransaction::ReadTime() const {
  if (!time_) time_ = context_.time.At(Moment());
  if (!time_) {
    Mark("clock.request_awaited_the_time");
    missed_slot_ = slot_;
    time_.emplace();
  }
  return *time_;
}

uint64_t SlotTransaction::RandomSeed() {
  if (runs_.seed == 0) {
    runs_.seed = (++requests_seeded_ << 40) + static_cast<uint64_t>(clock().WallMicros()) +
                 static_cast<uint64_t>(Moment().time_since_epoch().count());
  }
  return runs_.seed + seeds_given_++;
}

int64_t SlotTransaction::TimeToShow(int64_t now) {
  if (!runs_.IsChasing() || runs_.time_shown == 0) runs_.time_shown = now;
  return runs_.time_shown;
}

bool SlotTransaction::IsShortOfMemory() const {
  return replica_->IsOwner() &&
         static_cast<const Owner*>(replica_)->LeastRoom() < 4 * kValueBytesMax;
}

bool SlotTransaction::HasExpired(const Record& record) const {
  return record.expires_at != 0 && !context_.time.IsBefore(record.expires_at, Moment()) &&
         record.ExpiredAt(Now());
}

std::optional<Record> SlotTransaction::Find(const Key& key, Version since) {
  if (wrote()) {
    IndexWrites();
    const auto own = latest_write_.find(key);
    if (own != latest_write_.end()) return Decoded(writes_[own->second]);
  }
  if (view_ == View::kLatest) {
    if (const std::optional<Record> pending = replica_->log().Find(slot_, key)) {
      depends_on_ = std::max(depends_on_, pending->version);
      return pending;
    }
  }
  return FindStored(key, since);
}

std::optional<Record> SlotTransaction::FindStored(const Key& key, Version since) {
  auto stored = copy_->Find(key);
  // A complete copy has dropped the tombstone that may stand above a glimpse.
  if (!stored && (copy_->MayLackKeys() || Planted("read.glimpses_past_a_complete_copy"))) {
    stored = glimpses_.Find(copy_->id, key);
    if (stored && IdInHead(*stored)) glimpsed_head_.emplace(key);
  }
  const bool guess = key.space == KeySpace::kOnce ? Planted("read.does_not_pull_once_records")
                                                  : Planted("read.takes_missing_for_absent");
  if (!stored && copy_->since > since && copy_->MayLackKeys() && !guess &&
      !slots_.absent_keys().Contains(copy_->id, key)) {
    missed_.emplace_back(key);
  }
  return stored;
}

void SlotTransaction::NoteGoal(const Key& page, std::string_view goal) {
  if (missed_.empty() || missed_.back().key() != page) return;
  missed_.back().SetGoal(goal);
  // The glimpse will be gone when the page is here, and would then cost a round trip of its own.
  if (glimpsed_head_)
    missed_.insert(missed_.end() - 1, *std::exchange(glimpsed_head_, std::nullopt));
}

std::optional<Record> SlotTransaction::DoGet(const Key& key, Version since) {
  looked_up_ = true;
  auto record = Find(key, since);
  if (record && record->IsTombstone()) record.reset();
  // A ONCE record counts until the Expirer has erased it, which takes more than a wall clock.
  if (key.space == KeySpace::kOnce && !Planted("once.hidden_by_the_wall_clock")) return record;
  if (record && HasExpired(*record)) {
    if (key.space != KeySpace::kOnce && !Planted("read.trusts_the_wall_clock")) {
      Delete(key);
      NoteExpiry(key);
      expired_keys_ += key.space == KeySpace::kUser ? 1 : 0;
    }
    record.reset();
  }
  if (key.space == KeySpace::kUser) ++(record ? hits_ : misses_);
  return record;
}

uint64_t SlotTransaction::StampOf(const Key& key) {
  std::optional<Record> record = Peek(key);
  if (const auto head = record ? collection::HeadOf(*record) : std::nullopt;
      head && head->has_field_deadlines) {
    // A field's expiry changes the version only once it has been recorded.
    collection::Expire(key, *this);
    record = Peek(key);
  }
  if (record) return static_cast<uint64_t>(record->version);
  // The key may just have expired, and the stamp must stay as it is when that is logged.
  CountDeletions();
  // Within one epoch, every deletion in the slot is made by this shard.
  constexpr uint64_t kAbsent = uint64_t{1} << 63;
  if (Planted("watch.outlives_the_epoch")) return kAbsent | deletions_.Of(key);
  return kAbsent | static_cast<uint64_t>(replica_->ref().epoch) << 32 | deletions_.Of(key);
}

std::optional<uint32_t> SlotTransaction::Scan(uint32_t hash_from, size_t count,
                                              absl::FunctionRef<void(const Record&)> visit) {
  if (!copy_->IsComplete() && !Planted("scan.lists_an_incomplete_slot")) {
    missed_slot_ = slot_;
    return hash_from;
  }
  const size_t entries = std::min(count, copy_->records->IndexSize());
  meter().Charge(static_cast<int64_t>(entries) * kWorkPerScannedEntry);
  std::vector<Key> keys;
  std::optional<uint32_t> next = copy_->records->Scan(
      hash_from, count, [&](const Record& record) { keys.push_back(record.key); });
  if (const std::optional<uint32_t> cut = CutShort(*copy_->records, keys)) next = cut;
  if (view_ == View::kLatest) AddPendingKeys(hash_from, count, next, keys);
  if (missed_slot_) return hash_from;
  meter().Charge(std::ssize(keys) * kWorkPerScannedKey);
  for (const Key& key : keys) {
    if (const std::optional<Record> record = Peek(key)) visit(*record);
  }
  return next;
}

Transaction::DiskCount SlotTransaction::CountDisks(Slot last_slot, Version after, Version version) {
  // The entries that it inherited may have been acknowledged.
  if (!replica_->HasStarted()) {
    missed_slot_ = slot_;
    return {};
  }
  DiskCounts& counts = *context_.disk_counts;
  const SlotRange slots{slot_, std::clamp(last_slot, slot_, replica_->ref().slots.last)};
  const std::optional<Version> pending = PendingEntryToAwait(*replica_, version);
  if (pending) {
    version = Version{static_cast<uint64_t>(*pending) | kAfterPendingEntries};
  } else if (!counts.IsKnown({slots, version})) {
    version = slots.Size() == 1 && copy_->last_write != Version{} ? copy_->last_write
                                                                  : replica_->commit();
  }
  // An install may have brought news of a recovery before the map has.
  const Epoch recovered = std::max(slots_[slot_].recovered, LastRecoveryIn(slots, context_.map));
  return {.version = version,
          .last_slot = slots.last,
          .disks = pending ? 0 : counts.Count({slots, after, recovered, version}).value_or(0),
          .owner_has_a_disk = counts.has_a_disk(),
          .recovered = recovered,
          .known_for =
              recovered == Epoch{} ? Duration{} : context_.clock.Now() - slots_.recovered_at()};
}

// Only an owner's store is exactly that of its commit point: a backup may have pulled newer
// records.
SnapshotStep SlotTransaction::ReadSnapshot(const SnapshotCursor& cursor) {
  if (!replica_->IsOwner()) return {};
  // It does not wait, since its reader has other snapshots to keep up with.
  if (!copy_->IsComplete() && !Planted("snapshot.reads_an_incomplete_slot")) {
    return {SnapshotStep::Outcome::kFilling};
  }
  SlotSnapshots& snapshots = context_.store.snapshots();
  const Instant now = context_.clock.Now();
  if (cursor.step > 0) return snapshots.Continue(*copy_->records, cursor, now);
  if (!replica_->HasStarted() || (view_ == View::kLatest && !replica_->log().empty())) {
    missed_slot_ = slot_;
    return {};
  }
  return snapshots.Open(*copy_->records, cursor.reader, replica_->commit(), now);
}

Transaction::KeyCount SlotTransaction::CountKeysToEndOfTablet(Counted counted) {
  return CountKeys({slot_, replica_->ref().slots.last}, counted);
}

Transaction::KeyCount SlotTransaction::CountKeys(SlotRange slots, Counted counted) {
  // Another owner may have acknowledged the inherited entries, which are not in the store yet.
  if (!replica_->HasStarted() && (replica_->IsOwner() || !replica_->log().empty())) {
    missed_slot_ = slot_;
  }
  meter().Charge(static_cast<int64_t>(slots.Size()) * kWorkPerCountedSlot);
  KeyCount count{.last_slot = slots.last};
  for (const Slot slot : slots.Each()) {
    const Copy& copy = *slots_[slot].copy;
    if (!copy.IsComplete() && !Planted("count.takes_missing_for_absent")) missed_slot_ = slot;
    count.keys += copy.records->RecordCount();
  }
  if (counted == Counted::kAsRead && view_ == View::kLatest && !missed_slot_ &&
      !Planted("count.skips_pending_entries")) {
    CountPendingKeys(slots, count.keys);
  }
  return count;
}

void SlotTransaction::CountPendingKeys(SlotRange slots, size_t& keys) {
  meter().Charge(std::ssize(replica_->log().entries()) * kWorkPerPendingEntry);
  size_t records = 0;
  for (const Entry& entry : replica_->log().entries()) {
    if (!slots.Contains(entry.slot)) continue;
    depends_on_ = entry.version;
    depends_on_slot_ = entry.slot;
    std::string_view run = entry.records;
    while (const std::optional<Record> record = TakeRecord(run)) {
      if (++records > kCountedPendingRecordsMax) {
        missed_slot_ = slot_;
        return;
      }
      const Key& key = record->key;
      meter().ChargeLookup(key.bytes.size());
      if (key.space != KeySpace::kUser) continue;
      if (replica_->log().Find(entry.slot, key)->version != record->version) continue;
      const std::optional<Record> stored = slots_[entry.slot].copy->records->Find(key);
      keys += record->IsTombstone() ? 0 : 1;
      keys -= stored && !stored->IsTombstone() ? 1 : 0;
    }
  }
}

void SlotTransaction::AddPendingKeys(uint32_t from, size_t count, std::optional<uint32_t>& next,
                                     std::vector<Key>& keys) {
  struct Pending {
    uint32_t hash;
    Key key;
    Version version;
  };
  std::vector<Pending> heap;
  Duration work{};
  meter().Charge(std::ssize(replica_->log().entries()) * kWorkPerPendingEntry);
  for (const Entry& entry : replica_->log().entries()) {
    if (entry.slot != slot_) continue;
    std::string_view run = entry.records;
    while (const std::optional<Record> record = TakeRecord(run)) {
      const Key& key = record->key;
      const Duration cost = kWorkPerScannedKey + std::ssize(key.bytes) * 1ns;
      meter().Charge(cost);
      work += cost;
      if (work > kScannedPendingWorkMax) {
        missed_slot_ = slot_;
        return;
      }
      const uint32_t hash = ScanPositionOf(key);
      if (key.space != KeySpace::kUser || hash < from || (next && hash >= *next)) continue;
      heap.push_back({hash, key, record->version});
    }
  }
  std::ranges::make_heap(heap, std::greater(), &Pending::hash);
  for (size_t taken = 1, bytes = 0; !heap.empty(); ++taken) {
    std::ranges::pop_heap(heap, std::greater(), &Pending::hash);
    const Pending first = heap.back();
    heap.pop_back();
    // The store's scan passes over a tombstone.
    const std::optional<Record> stored = copy_->records->Find(first.key);
    if ((!stored || stored->IsTombstone()) &&
        replica_->log().Find(slot_, first.key)->version == first.version) {
      keys.push_back(first.key);
    }
    bytes += first.key.bytes.size();
    const bool is_enough = taken >= count || bytes >= kScanKeyBytesMax;
    if (!is_enough || heap.empty() || heap.front().hash == first.hash) continue;
    const uint32_t end = heap.front().hash;
    std::erase_if(keys, [&](const Key& key) { return ScanPositionOf(key) >= end; });
    next = end;
    return;
  }
}

void SlotTransaction::DoPut(const Key& key, ValueType type, std::string_view value,
                            WallMs expires_at, Growth growth) {
  stored_ |= key.space != KeySpace::kOnce && growth == Growth::kAny;
  if (expires_at != 0 && time_ && expires_at < time_->latest + BriefSlots::kLifeMax) {
    brief_slots_.Add(slot_);
  }
  Write({key, value, WriteVersion(), type, expires_at});
}

void SlotTransaction::DoDelete(const Key& key) {
  if (key.space == KeySpace::kUser) uncounted_deletions_.push_back(writes_.size());
  Write({.key = key, .version = WriteVersion(), .type = ValueType::kTombstone});
}

void SlotTransaction::CountDeletions() {
  for (const size_t write : uncounted_deletions_) deletions_.Add(Decoded(writes_[write]).key);
  uncounted_deletions_.clear();
}

void SlotTransaction::Write(const Record& record) {
  std::string encoded;
  // Reserve enough to leave the string's inline buffer, which would move when `writes_` grows. The
  // first becomes the entry, so it also has room for the outcome that the request has looked for.
  const size_t spare = writes_.empty() && looked_up_ ? kShortOutcomeBytes : 0;
  encoded.reserve(std::max(EncodedSize(record) + spare, sizeof encoded));
  AppendRecord(record, encoded);
  written_bytes_ += encoded.size();
  writes_.push_back(std::move(encoded));
}

void SlotTransaction::IndexWrites() {
  for (; writes_indexed_ < writes_.size(); ++writes_indexed_) {
    latest_write_[Decoded(writes_[writes_indexed_]).key] = writes_indexed_;
  }
}

std::optional<Record> SlotTransaction::FindReplaced(const Key& key) const {
  std::optional<Record> record = replica_->log().Find(slot_, key);
  if (!record) record = copy_->Find(key);
  if (!record && copy_->MayLackKeys()) record = glimpses_.Find(copy_->id, key);
  return record && !record->IsTombstone() ? record : std::nullopt;
}

// Any member may be keeping tombstones. So a tombstone costs nothing only where it replaces a
// record, and then only the value is sure to be freed.
Demand SlotTransaction::MemoryDemand() {
  if (stored_ || skipped_versions_ > 0) {
    return {written_bytes_ + writes_.size() * kRecordOverheadBytes +
            skipped_versions_ * kShortOutcomeBytes};
  }
  size_t added_bytes = 0;
  size_t added_records = 0;
  size_t freed_bytes = 0;
  size_t replaced_records = 0;
  if (writes_.size() > 1) IndexWrites();
  for (size_t i = 0; i < writes_.size(); ++i) {
    const Record record = Decoded(writes_[i]);
    if (writes_.size() > 1 && latest_write_.at(record.key) != i) continue;
    const bool is_outcome = record.key.space == KeySpace::kOnce;
    if (const auto replaced = is_outcome ? std::nullopt : FindReplaced(record.key)) {
      added_bytes += record.value.size();
      freed_bytes += replaced->value.size();
      ++replaced_records;
    } else {
      added_bytes += writes_[i].size() + kRecordOverheadBytes;
      added_records += OutcomeKey::IsOfAPrint(record.key) ? 0 : 1;
    }
  }
  return {.bytes = added_bytes - std::min(added_bytes, freed_bytes),
          .deletes = added_records <= replaced_records,
          .tombstone_bytes = written_bytes_ + writes_.size() * kRecordOverheadBytes,
          .expires = !expired_.empty()};
}

size_t SlotTransaction::ReplacedBytes(Version after) {
  if (writes_.size() > 1) IndexWrites();
  size_t bytes = 0;
  for (size_t i = 0; i < writes_.size(); ++i) {
    const Key key = Decoded(writes_[i]).key;
    if (writes_.size() > 1 && latest_write_.at(key) != i) continue;
    const std::optional<Record> old = FindReplaced(key);
    if (old && old->version > after) bytes += EncodedSize(*old) + kRecordOverheadBytes;
  }
  return bytes;
}

Entry SlotTransaction::TakeEntry() {
  CountDeletions();
  Entry entry{.slot = slot_, .version = WriteVersion()};
  if (writes_.size() == 1) {
    entry.records = std::move(writes_.front());
    return entry;
  }
  if (writes_.size() == 2 && Decoded(writes_[0]).key != Decoded(writes_[1]).key) {
    entry.records = std::move(writes_[0]) + writes_[1];
    return entry;
  }
  IndexWrites();
  const bool all_distinct = latest_write_.size() == writes_.size();
  if (all_distinct) entry.records.reserve(written_bytes_);
  for (size_t i = 0; i < writes_.size(); ++i) {
    if (all_distinct || latest_write_.at(Decoded(writes_[i]).key) == i) entry.records += writes_[i];
  }
  return entry;
}

}  // namespace gimbal
