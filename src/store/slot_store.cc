#include "store/slot_store.h"

#include <limits>
#include <mutex>

#include "store/store.h"

namespace gimbal {
namespace {

// About as many cache misses as a core keeps in flight.
constexpr size_t kPrefetchBatch = 16;

// Of a SlotStore: its secret, its index, and the start of its log.
constexpr size_t kLinesToFind = 3;

constexpr size_t kTombstoneShareMax = 4;
constexpr size_t kTombstoneBytesFree = 1024;

// For the cleaner, copying this much counts as one more record.
constexpr size_t kBytesPerRecordCost = 512;

bool CanOverwrite(const Record& old, const Record& record) {
  return old.version < record.version && !old.IsTombstone() && !record.IsTombstone() &&
         old.value.size() == record.value.size() &&
         (old.expires_at == 0) == (record.expires_at == 0) &&
         EncodedRecord::SizeOf(old) == EncodedRecord::SizeOf(record);
}

}  // namespace

SlotStore::SlotStore(Store& store, Account account, SlotLatch& latch)
    : account_(account),
      secret_(store.secret()),
      index_(account_),
      log_(account_),
      latch_(latch),
      store_(&store) {}

SlotStore::~SlotStore() {
  if (store_ != nullptr) store_->Forget(*this);
  while (!account_.arena().HasLeft() && FreeSome()) {
  }
}

std::optional<Record> SlotStore::Find(const Key& key) const {
  const IndexEntry* entry = Lookup(key, IndexHashOf(key));
  if (entry == nullptr) return std::nullopt;
  const Record record = log_.Read(entry->Where());
  if (log_.IsVoid(record, entry->Where())) return std::nullopt;
  return record;
}

// Each pass reads only what the one before it fetched.
void SlotStore::Prefetch(std::span<const Probe> probes, Purpose purpose) {
  const bool merging = purpose == Purpose::kMerge;
  const SlotStore* previous = nullptr;
  for (const auto [store, hash] : probes) {
    if (std::exchange(previous, store) == store) continue;
    if (merging) {
      PrefetchObject(*store);
    } else {
      PrefetchLines(&store->secret_, kLinesToFind);
    }
  }
  for (const auto [store, hash] : probes) {
    store->index_.PrefetchTable(hash);
    if (merging) store->log_.PrefetchHead();
  }
  for (const auto [store, hash] : probes) {
    store->index_.Prefetch(hash);
    if (merging) store->log_.PrefetchEnd();
  }
  absl::InlinedVector<std::pair<const SlotLog*, Location>, 2 * kPrefetchBatch> found;
  for (const auto [store, hash] : probes) {
    const IndexEntry* entry = store->index_.Find(hash, [](Location) { return true; });
    if (entry == nullptr) continue;
    found.emplace_back(&store->log_, entry->Where());
    store->log_.PrefetchSegment(entry->Where().segment);
  }
  // Records start anywhere in a line.
  for (const auto& [log, at] : found) {
    PrefetchLines(log->BytesAt(at), 1 + kLinesPerRecord);
  }
}

void SlotStore::Merge(const Record& record) {
  const std::lock_guard lock(latch_);
  const uint32_t hash = IndexHashOf(record.key);
  Merge(record, hash, {}, Lookup(record.key, hash));
}

bool SlotStore::Apply(std::string_view run) {
  const std::lock_guard lock(latch_);
  while (const std::optional<Record> record = TakeRecord(run)) {
    const uint32_t hash = IndexHashOf(record->key);
    IndexEntry* entry = Lookup(record->key, hash);
    if (entry != nullptr && CanOverwrite(log_.Read(entry->Where()), *record) &&
        log_.MayOverwrite(entry->Where())) {
      Count(log_.Read(entry->Where()), -1);
      Count(*record, +1);
      review_list_.OnReplaced(log_.Read(entry->Where()), *record);
      log_.Overwrite(entry->Where(), *record);
    } else {
      Merge(*record, hash, {.bytes = EncodedSize(*record) + run.size()}, entry);
    }
  }
  return run.empty();
}

bool SlotStore::Replaces(const Record& record, Location old_at) const {
  const Record old = log_.Read(old_at);
  return old.version < record.version || log_.IsVoid(old, old_at);
}

void SlotStore::Restore(std::string_view run) {
  index_.ExpectToDouble();
  Apply(run);
}

void SlotStore::Erase(const Key& key) {
  const std::lock_guard lock(latch_);
  if (IndexEntry* entry = Lookup(key, IndexHashOf(key))) {
    Retire(entry->Where());
    index_.Erase(entry);
  }
}

void SlotStore::KeepTombstones(bool keep) {
  const std::lock_guard lock(latch_);
  log_.KeepTombstones(keep);
}

bool SlotStore::EraseTombstones(Version through) {
  SlotLog::Locations found;
  const bool ended = log_.FindTombstones(through, found);
  for (const Location at : found) Erase(log_.Read(at).key);
  return ended;
}

bool SlotStore::AreTombstonesABurden() const {
  const size_t tolerated = kTombstoneBytesFree + key_value_bytes_ / kTombstoneShareMax;
  return log_.TombstoneBytes() > (account_.Pool().Room() == 0 ? 0 : tolerated);
}

std::optional<uint32_t> SlotStore::Scan(uint32_t hash_from, size_t count,
                                        absl::FunctionRef<void(const Record&)> visit) const {
  return index_.Scan(hash_from, count, [&](const IndexEntry& entry) {
    if (const Record record = log_.Read(entry.Where()); IsUsers(record)) visit(record);
  });
}

std::optional<uint32_t> SlotStore::ScanWithPages(
    uint32_t hash_from, size_t count,
    absl::FunctionRef<void(uint32_t hash, const Record&)> visit) const {
  return index_.Scan(hash_from, count, [&](const IndexEntry& entry) {
    const Record record = log_.Read(entry.Where());
    if (HoldsUsersData(record)) visit(entry.Hash(), record);
  });
}

void SlotStore::VisitExpired(WallMs now, absl::FunctionRef<void(const Record&)> visit) {
  log_.VisitExpired(now, visit);
}

DigestPart SlotStore::DigestOfPart(uint32_t hash_from, size_t count) const {
  uint64_t digest = 0;
  const std::optional<uint32_t> next = index_.Scan(hash_from, count, [&](const IndexEntry& entry) {
    const Location at = entry.Where();
    const Record record = log_.Read(at);
    if (HoldsUsersData(record)) digest += DigestOf({log_.BytesAt(at), EncodedSize(record)});
  });
  return {digest, next};
}

IndexEntry* SlotStore::Lookup(const Key& key, uint32_t hash) const {
  return index_.Find(hash, [&](Location at) { return log_.Read(at).key == key; });
}

// `record` may be a view of this very log, so the old record goes only after the new is stored.
void SlotStore::Merge(const Record& record, uint32_t hash, SlotLog::Outlook outlook,
                      IndexEntry* entry) {
  ++store_->writes_;
  const bool stays = !record.IsTombstone() || log_.KeepsTombstones();
  if (entry == nullptr) {
    if (!stays) return;
    review_list_.OnStored(record);
    Count(record, +1);
    index_.Insert(hash, log_.Append(record, outlook));
    return;
  }
  const Location old_at = entry->Where();
  if (!Replaces(record, old_at)) return;
  review_list_.OnReplaced(log_.Read(old_at), record);
  if (stays) {
    Count(record, +1);
    entry->MoveTo(log_.Append(record, outlook));
  } else {
    index_.Erase(entry);
  }
  Retire(old_at);
}

void SlotStore::Retire(Location location) {
  Count(log_.Read(location), -1);
  log_.Kill(location);
}

void SlotStore::Count(const Record& record, int sign) {
  if (!HoldsUsersData(record)) return;
  // Every record that leaves the slot passes here first.
  if (sign < 0 && snapshots_ > 0) [[unlikely]] {
    store_->snapshots().OnLeaving(*this, record);
  }
  const auto times = static_cast<size_t>(sign);
  if (IsUsers(record)) {
    account_.Add(&Footprint::records, times);
    if (record.expires_at != 0) expiring_records_ += times;
  }
  key_value_bytes_ += times * (record.key.bytes.size() + record.value.size());
}

size_t SlotStore::Clean(WasteBar bar) {
  const std::lock_guard lock(latch_);
  const SlotLog::Victims victims = log_.PickVictims(bar);
  const size_t cost = MoveSurvivors(victims, {.bytes = victims.live_bytes, .exact = true});
  if (bar.counts_loose_bytes && !log_.InCleaningPass()) log_.SealHead();
  return cost;
}

size_t SlotStore::Pack() {
  const std::lock_guard lock(latch_);
  // So that a head is not tiny, even if it settles for a hole of a quarter of this.
  const size_t cost =
      MoveSurvivors(log_.PickVictimsToPack(), {.bytes = 4 * SlotLog::kTinySegmentBytes});
  if (!log_.NeedsPacking()) log_.SealHead();
  return cost;
}

size_t SlotStore::MoveSurvivors(const SlotLog::Victims& victims, SlotLog::Outlook outlook) {
  struct Survivor {
    Location at;
    uint32_t hash;
  };
  absl::InlinedVector<Survivor, SlotLog::kSegmentRecordsMax> survivors;
  for (const uint32_t segment : victims.segments) {
    log_.ForEachAlive(segment, [&](const Record& record, Location at) {
      survivors.push_back({at, IndexHashOf(record.key)});
      index_.Prefetch(survivors.back().hash);
    });
  }
  for (const Survivor& survivor : survivors) {
    IndexEntry* entry = index_.Find(survivor.hash, [&](Location at) { return at == survivor.at; });
    const Record record = log_.Read(survivor.at);
    if (log_.IsVoid(record, survivor.at)) {
      index_.Erase(entry);
    } else {
      entry->MoveTo(log_.Append(record, outlook));
      if (outlook.exact) outlook.bytes -= EncodedRecord::SizeOf(record);
    }
    log_.Kill(survivor.at);
  }
  return survivors.size() + victims.live_bytes / kBytesPerRecordCost;
}

}  // namespace gimbal
