#include "tablet/slots/slot_table.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/check.h"
#include "base/marks.h"
#include "tablet/log/replica.h"

namespace gimbal {
namespace {

// Handing a slot's store to the discard queue touches a few cache lines.
constexpr size_t kSlotsFreedPerSlice = 64;

// About a millisecond of merging. It is what one slot gathers in a short absence, so usually far
// less.
constexpr size_t kFoldedBytesMax = 2 * 1024 * 1024;
constexpr size_t kFoldedInNeedBytesMax = 8 * kFoldedBytesMax;
// Where the slot does not fit twice, a pause of the shard is better than a recovery that never
// ends.
constexpr size_t kFoldedWithoutRoomBytesMax = 32 * kFoldedBytesMax;
constexpr size_t kAbsorbedBytesPerSlice = 16 * 1024;

LogTail TailWithoutEntries(Slot slot, const Copy* copy, Instant now) {
  LogTail tail{.slots = {slot, slot}};
  if (copy == nullptr) return tail;
  tail.installed = copy->installed;
  tail.commit = copy->through;
  for (const GivenPromise& promise : *copy->promises) {
    if (promise.until <= now) continue;
    tail.promises.push_back({promise.holder, promise.until - now, promise.overdue});
  }
  return tail;
}

bool SameStory(const Copy* a, const Copy* b) {
  if (a == nullptr || b == nullptr) return a == b;
  return a->installed == b->installed && a->through == b->through && a->promises == b->promises;
}

}  // namespace

Version SlotState::CommitOf(const Copy& of) const {
  const bool is_members = replica != nullptr && &of == copy.get();
  return is_members ? std::max(of.through, replica->commit()) : of.through;
}

bool SlotState::TakeTo(Copy& one, ProvenCommit point, TabletEvents& events) const {
  if (replica == nullptr || &one != copy.get()) return one.CatchUp(point, events);
  if (!replica->IsOwner()) replica->CommitThrough(point.version());
  return CommitOf(one) >= point.version();
}

Copy& SlotTable::StartCopy(Slot slot, Version commit, Version last_write, WallMs as_of) {
  auto copy = std::make_unique<Copy>();
  copy->id = ++copies_made_;
  copy->slot = slot;
  copy->watcher = watcher_;
  copy->through = commit;
  // On a disk, 0 stands for the time of the last block.
  copy->as_of = std::max<WallMs>(as_of, 1);
  // A slot that was never written is filled like any other.
  copy->since = copy->last_write = std::min(std::max(last_write, Version{1}), commit);
  // The install follows, but a loss of power may leave only this state on the disk.
  copy->installed = EpochOf(commit);
  copy->records = context_.store.Create(slot);
  copy->records->KeepTombstones(!copy->IsComplete() && !Planted("fill.drops_tombstones"));
  copy->older = std::move(slots_[slot].copy);
  slots_[slot].copy = std::move(copy);
  if (watcher_ != nullptr) watcher_->OnStarted(*slots_[slot].copy);
  return *slots_[slot].copy;
}

void SlotTable::ApplyVoids(const Voids& voids) {
  const Instant now = context_.clock.Now();
  for (const Void& given_up : voids) {
    for (const Slot slot : given_up.slots.Each()) {
      SlotState& state = slots_[slot];
      CHECK(state.replica == nullptr || state.copy->installed >= given_up.epoch);
      if (given_up.epoch > state.recovered) recovered_at_ = now;
      state.recovered = std::max(state.recovered, given_up.epoch);
      for (Copy* copy = state.copy.get(); copy != nullptr; copy = copy->older.get()) {
        if (copy->installed < given_up.epoch) copy->LimitTo(given_up, context_.events);
      }
    }
  }
}

void SlotTable::SetFrozen(SlotRange slots, bool frozen) {
  for (const Slot slot : slots.Each()) {
    for (Copy* copy = slots_[slot].copy.get(); copy != nullptr; copy = copy->older.get()) {
      copy->frozen = frozen;
    }
  }
}

void SlotTable::NoteAdopted(Copy& copy) {
  if (std::exchange(copy.loaded, false)) {
    Mark("disk.copy_adopted");
    --loaded_count_;
  }
  CHECK(copy.installed >= slots_[copy.slot].recovered);
  copy.ceiling = Copy::kNoCeiling;
  copy.lacks_tail = false;
  copy.NoteAdvance();
}

bool SlotTable::FoldIntoOlder(Slot slot, bool is_the_only_way) {
  Copy& newer = *slots_[slot].copy;
  Copy& older = *newer.CompleteOlder();
  const size_t in_need = older.loaded ? kFoldedWithoutRoomBytesMax : kFoldedInNeedBytesMax;
  if (newer.records->MemoryBytes() > (is_the_only_way ? in_need : kFoldedBytesMax)) return false;
  // A member's `through` stands still from its install. A donor leaves out the records that are
  // later than what its copy claims, so a disk that was told too little would lose those keys.
  const Version commit = slots_[slot].CommitOf(newer);
  if (older.through > commit || !older.CatchUp(ProvenCommit::OfLog(newer.since), context_.events))
    return false;
  Mark("copy.folded_into_an_older_one");
  // As one entry, so that the disk has all of it or none.
  Entry changes{.slot = slot, .version = commit};
  LogCursor cursor{};
  newer.records->Export(cursor, std::numeric_limits<size_t>::max(), {}, changes.records);
  context_.events.OnCopyEnding(older);
  older.Store(changes);
  older.installed = newer.installed;
  older.voids = newer.voids;
  older.through = commit;
  older.last_write = newer.last_write;
  older.sole_owner = newer.sole_owner;
  older.pending = {};
  older.promises = nullptr;
  NoteAdopted(older);
  // It now has the writes of the fills that were interrupted in between, and so has the disk.
  while (newer.older.get() != &older) {
    FreeIf(newer.older, [id = newer.older->id](const Copy& copy) { return copy.id == id; });
  }
  FreeIf(slots_[slot].copy, [id = newer.id](const Copy& copy) { return copy.id == id; });
  if (watcher_ != nullptr) watcher_->OnCompleted(older, /*by_pulling=*/false);
  return true;
}

bool SlotTable::BeginToAbsorbOlder(Slot slot, Version since) {
  Copy& newer = *slots_[slot].copy;
  Copy& older = *newer.CompleteOlder();
  if (!older.CatchUp(ProvenCommit::OfLog(since), context_.events)) return false;
  Mark("copy.absorbed_an_older_one");
  newer.absorbed = std::move(older.records);
  FreeIf(newer.older, [id = older.id](const Copy& copy) { return copy.id == id; });
  absorbing_.insert(slot);
  return true;
}

Copy* SlotTable::AbsorbSome() {
  Copy* copy = slots_[*absorbing_.begin()].copy.get();
  while (copy != nullptr && copy->absorbed == nullptr) copy = copy->older.get();
  if (copy == nullptr) {
    absorbing_.erase(absorbing_.begin());
    return nullptr;
  }
  std::string bytes;
  const bool ended =
      copy->absorbed->Export(copy->absorbed_through, kAbsorbedBytesPerSlice, {}, bytes);
  CHECK(copy->records->MergeBulk(bytes));
  std::string_view run = bytes;
  while (const std::optional<Record> record = TakeRecord(run)) copy->absorbed->Erase(record->key);
  if (!ended) return nullptr;
  context_.store.Discard(std::move(copy->absorbed));
  return copy;
}

bool SlotTable::FitsBesideLoadedCopies(Slot slot) const {
  const Copy& copy = *slots_[slot].copy;
  size_t loaded_bytes = 0;
  for (const Copy* older = copy.older.get(); older != nullptr; older = older->older.get()) {
    if (older->loaded) loaded_bytes = std::max(loaded_bytes, older->records->NeededBytes());
  }
  return loaded_bytes <= copy.NeededBytes() + context_.pool.RoomForCopies();
}

bool SlotTable::MayGiveUpLoadedCopies(const Tablet& tablet) const {
  return !tablet.IsRecovering() || tablet.saved_twice || Planted("disk.all_make_way_at_once");
}

void SlotTable::FreeLoadedCopiesThatAreBehind(Slot slot) {
  Copy& copy = *slots_[slot].copy;
  Mark("disk.made_way_for_a_better_copy");
  FreeIf(copy.older, [&](const Copy& older) {
    return older.loaded && (older.IsVoid() || std::max(older.through, older.Reach()) < copy.since);
  });
}

void SlotTable::AddLoaded(std::unique_ptr<Copy> copy) {
  copies_made_ = std::max(copies_made_, copy->id);
  copy->loaded = true;
  ++loaded_count_;
  std::unique_ptr<Copy>* link = &slots_[copy->slot].copy;
  while (*link != nullptr && (*link)->id > copy->id) link = &(*link)->older;
  copy->older = std::move(*link);
  *link = std::move(copy);
}

void SlotTable::SetWatcher(CopyWatcher* watcher) {
  watcher_ = watcher;
  for (SlotState& state : slots_) {
    for (Copy* copy = state.copy.get(); copy != nullptr; copy = copy->older.get()) {
      copy->watcher = watcher;
    }
  }
}

bool SlotTable::IsSuperseded(const TabletRef& tablet) const {
  if (Planted("seal.forgets_the_fence")) return false;
  return std::ranges::any_of(context_.map.Overlapping(tablet.slots),
                             [&](const Tablet& known) { return known.epoch > tablet.epoch; }) ||
         std::ranges::any_of(tablet.slots.Each(),
                             [&](Slot slot) { return slots_[slot].fence > tablet.epoch; });
}

std::vector<LogTail> SlotTable::Tails(SlotRange slots) const {
  const Instant now = context_.clock.Now();
  std::vector<LogTail> tails;
  for (const Slot slot : slots.Each()) {
    CHECK(slots_[slot].replica == nullptr);
    const Copy* copy = slots_[slot].copy.get();
    if (tails.empty() || !SameStory(copy, slots_[slot - 1].copy.get())) {
      tails.push_back(TailWithoutEntries(slot, copy, now));
    }
    LogTail& tail = tails.back();
    tail.slots.last = slot;
    if (copy != nullptr) {
      tail.pending.insert(tail.pending.end(), copy->pending.begin(), copy->pending.end());
    }
  }
  return tails;
}

LastWrites SlotTable::LastWritesOf(SlotRange slots) const {
  LastWrites last_writes;
  if (!HasADisk()) return last_writes;
  for (const Slot slot : slots.Each()) {
    const Copy* copy = slots_[slot].copy.get();
    if (copy == nullptr) {
      last_writes.push_back(kUnknownWrite);
    } else {
      last_writes.push_back(Planted("seal.blurs_last_writes") ? copy->through : copy->last_write);
    }
  }
  return last_writes;
}

void SlotTable::ScheduleFreeing(SlotRange slots) {
  const bool holds_any =
      std::ranges::any_of(slots.Each(), [&](Slot slot) { return slots_[slot].copy != nullptr; });
  if (holds_any) to_free_.insert(slots);
}

void SlotTable::FreeSome() {
  const SlotRange range = to_free_.extract(to_free_.begin()).value();
  const size_t count = std::min(range.Size(), kSlotsFreedPerSlice);
  const SlotRange slice{range.first, static_cast<Slot>(range.first + count - 1)};
  if (slice.last < range.last) to_free_.insert({static_cast<Slot>(slice.last + 1), range.last});
  for (const Tablet& tablet : context_.map.Overlapping(slice)) {
    if (tablet.frozen) continue;
    const bool early = Planted("donor.frees_before_lineage_ends") && tablet.started;
    const Epoch settled = early ? tablet.epoch : tablet.settled;
    const bool released = loaded_count_ > 0 && MayFreeLoaded(tablet);
    const bool in_the_way = released && AreOldCopiesInTheWay(tablet);
    // Until then it may be the only copy on a third machine, which is about to need it.
    const bool may_free_loaded =
        released && (context_.map.IsOnThreeMachines(tablet) || !context_.map.KnowsThreeMachines() ||
                     Planted("disk.frees_the_third_machines_copy"));
    for (const Slot slot : slice.Intersect(tablet.slots).Each()) {
      SlotState& state = slots_[slot];
      CHECK(state.replica == nullptr || state.copy->installed >= settled);
      // Whoever was away frees its copy now too. A disk keeps a horizon for its own reasons.
      if (!HasADisk() && state.copy != nullptr && state.copy->installed <= settled) {
        state.copy->ForgetDeletions();
      }
      FreeIf(state.copy, [&](const Copy& copy) {
        const bool is_old = copy.installed < settled;
        // A crash may leave a copy that was never installed. It is empty, and is in no report.
        const bool awaits_release = copy.loaded && copy.installed != Epoch{};
        return awaits_release ? in_the_way || (is_old && may_free_loaded) : is_old;
      });
    }
  }
}

bool SlotTable::MayFreeLoaded(const Tablet& tablet) const {
  if (Includes(tablet.donors, context_.self) && !Planted("disk.frees_what_a_recovery_needs")) {
    return false;
  }
  const ServerInfo* server = context_.map.FindServer(context_.self.server);
  return server != nullptr && server->may_free_loaded;
}

bool SlotTable::AreOldCopiesInTheWay(const Tablet& tablet) const {
  const MemoryPool& pool = context_.pool;
  return (tablet.saved_twice || tablet.IsSettled()) &&
         (pool.Room() < pool.Budget() / 2 || pool.Awaited() > 0);
}

void SlotTable::FreeReplacedCopies(const Tablet& tablet, Slot slot) {
  Copy& copy = *slots_[slot].copy;
  if (copy.older == nullptr || Planted("copy.outlives_its_replacement")) return;
  if (watcher_ == nullptr || AreOldCopiesInTheWay(tablet)) FreeOlderThan(copy);
}

void SlotTable::FreeOlderThan(Copy& copy) {
  FreeIf(copy.older, [](const Copy&) { return true; });
}

void SlotTable::FreeAllLoaded() {
  for (SlotState& state : slots_) FreeIf(state.copy, [](const Copy& copy) { return copy.loaded; });
}

void SlotTable::FreeIf(std::unique_ptr<Copy>& first,
                       absl::FunctionRef<bool(const Copy&)> unwanted) {
  for (std::unique_ptr<Copy>* link = &first; *link != nullptr;) {
    if (!unwanted(**link)) {
      link = &(*link)->older;
      continue;
    }
    Mark("donor.freed");
    context_.events.OnCopyEnding(**link);
    const std::unique_ptr<Copy> copy = std::exchange(*link, std::move((*link)->older));
    if (copy->loaded) --loaded_count_;
    if (watcher_ != nullptr) watcher_->OnDropped(*copy);
    SharedSlot& shared = slots_[copy->slot].shared;
    if (shared.records == copy->records.get()) shared.Withdraw();
    context_.store.Discard(std::move(copy->records));
    context_.store.Discard(std::move(copy->absorbed));
  }
}

}  // namespace gimbal
