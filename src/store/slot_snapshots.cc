#include "store/slot_snapshots.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "store/slot_store.h"

namespace gimbal {
namespace {

// Other requests wait behind a step, so its scan is about as large as a move's chunk.
constexpr size_t kSnapshotStepEntries = 128;
constexpr size_t kSnapshotRunBytes = 32 * 1024;
// A step takes this much more of what is set aside, so that it keeps up with heavy writes.
constexpr size_t kSetAsideStepBytes = 1024 * 1024;

// Of one shard. A backup has two or three open, and every write to their slots looks at each.
constexpr size_t kSnapshotsMax = 32;
// A backup with a low --max-rate rests for minutes between its rounds.
constexpr Duration kSnapshotIdleMax = 10min;

// A full server can still be backed up while its keys expire or are deleted.
size_t SetAsideLimit(const MemoryPool& pool) {
  return std::max(pool.Budget() / 64, 4 * kValueBytesMax) + pool.Room() / 2;
}

}  // namespace

SlotSnapshots::~SlotSnapshots() {
  while (!open_.empty()) End(open_.begin());
}

SlotSnapshots::List::iterator SlotSnapshots::Find(const SlotStore& slot, uint64_t reader) {
  return std::ranges::find_if(
      open_, [&](const Snapshot& one) { return one.slot == &slot && one.reader == reader; });
}

SnapshotStep SlotSnapshots::Open(SlotStore& slot, uint64_t reader, Version version, Instant now) {
  if (const auto earlier = Find(slot, reader); earlier != open_.end()) End(earlier);
  Snapshot snapshot{.slot = &slot, .reader = reader, .version = version, .read_at = now};
  TakeStep(snapshot);
  if (snapshot.was_last) {
    only_records_ = std::move(snapshot.records);
    return {SnapshotStep::Outcome::kLast, version, UINT32_MAX, only_records_};
  }
  if (open_.size() == kSnapshotsMax) End(open_.begin());
  ++slot.snapshots_;
  return LatestStepOf(open_.emplace_back(std::move(snapshot)));
}

SnapshotStep SlotSnapshots::Continue(const SlotStore& slot, const SnapshotCursor& cursor,
                                     Instant now) {
  const auto snapshot = Find(slot, cursor.reader);
  if (snapshot == open_.end() || snapshot->version != cursor.version) return {};
  if (snapshot->lacked_room) return {SnapshotStep::Outcome::kNoRoom};
  if (cursor.step == snapshot->step + 1) {
    if (snapshot->was_last) {
      End(snapshot);
      return {};
    }
    ++snapshot->step;
    TakeStep(*snapshot);
  }
  if (cursor.step != snapshot->step) return {};
  snapshot->read_at = now;
  open_.splice(open_.end(), open_, snapshot);
  return LatestStepOf(*snapshot);
}

void SlotSnapshots::TakeStep(Snapshot& snapshot) {
  std::string& records = snapshot.records = {};
  if (snapshot.position) {
    std::optional<uint32_t> cut;
    uint32_t last_hash = 0;
    const auto add = [&](uint32_t hash, const Record& record) {
      if (!cut && records.size() >= kSnapshotRunBytes && hash != last_hash) cut = hash;
      const bool is_newer = record.version > snapshot.version;
      if (cut || (is_newer && !Planted("snapshot.shows_later_writes"))) return;
      AppendRecord(record, records);
      last_hash = hash;
    };
    const std::optional<uint32_t> next =
        snapshot.slot->ScanWithPages(*snapshot.position, kSnapshotStepEntries, add);
    snapshot.position = cut ? cut : next;
  }
  while (!snapshot.set_aside.empty() && records.size() < kSetAsideStepBytes) {
    records += snapshot.set_aside.front();
    DropFirstRun(snapshot);
  }
  snapshot.was_last = !snapshot.position && snapshot.set_aside.empty();
}

SnapshotStep SlotSnapshots::LatestStepOf(const Snapshot& snapshot) {
  return {snapshot.was_last ? SnapshotStep::Outcome::kLast : SnapshotStep::Outcome::kMore,
          snapshot.version, snapshot.position.value_or(UINT32_MAX), snapshot.records};
}

void SlotSnapshots::OnLeaving(const SlotStore& slot, const Record& record) {
  if (Planted("snapshot.sets_nothing_aside")) return;
  for (Snapshot& snapshot : open_) {
    if (snapshot.slot != &slot || record.version > snapshot.version || !snapshot.position ||
        slot.IndexHashOf(record.key) < *snapshot.position) {
      continue;
    }
    Mark("snapshot.set_a_record_aside");
    std::deque<std::string>& runs = snapshot.set_aside;
    const size_t bytes = EncodedSize(record);
    if (runs.empty() || runs.back().size() + bytes > runs.back().capacity()) {
      runs.emplace_back().reserve(bytes > kSnapshotRunBytes / 4 ? bytes : kSnapshotRunBytes);
      pool_.AddSnapshotBytes(runs.back().capacity());
    }
    AppendRecord(record, runs.back());
  }
  KeepWithinLimit();
}

void SlotSnapshots::DropFirstRun(Snapshot& snapshot) {
  pool_.AddSnapshotBytes(-snapshot.set_aside.front().capacity());
  snapshot.set_aside.pop_front();
}

// One that was abandoned goes before one that is being read.
void SlotSnapshots::KeepWithinLimit() {
  for (Snapshot& snapshot : open_) {
    if (pool_.SnapshotBytes() <= SetAsideLimit(pool_)) return;
    if (snapshot.set_aside.empty()) continue;
    while (!snapshot.set_aside.empty()) DropFirstRun(snapshot);
    snapshot.position.reset();
    snapshot.lacked_room = true;
  }
}

void SlotSnapshots::Tick(Instant now) {
  while (!open_.empty() && now - open_.front().read_at > kSnapshotIdleMax) End(open_.begin());
  KeepWithinLimit();
}

void SlotSnapshots::EndAllOf(const SlotStore& slot) {
  while (slot.snapshots_ > 0) End(std::ranges::find(open_, &slot, &Snapshot::slot));
}

void SlotSnapshots::End(List::iterator snapshot) {
  while (!snapshot->set_aside.empty()) DropFirstRun(*snapshot);
  --snapshot->slot->snapshots_;
  open_.erase(snapshot);
}

}  // namespace gimbal
