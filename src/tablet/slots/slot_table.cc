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
    if (promise.until > now) tail.promises.push_back({promise.holder, promise.until - now});
  }
  return tail;
}

bool SameStory(const Copy* a, const Copy* b) {
  if (a == nullptr || b == nullptr) return a == b;
  return a->installed == b->installed && a->through == b->through && a->promises == b->promises;
}

// A pull from `older` would leave out its records from after `newer.since`, which may be of writes
// that a recovery gave up. If `newer` replaces each of them, a fold gives just what that pull
// would.
bool ReplacesWhatOverlaps(const Copy& newer, const Copy& older) {
  std::string bytes;
  LogCursor cursor{};
  for (bool ended = false; !ended; bytes.clear()) {
    ended = older.records->Export(cursor, kFoldedBytesMax, {.after = newer.since}, bytes);
    std::string_view run = bytes;
    while (const std::optional<Record> record = TakeRecord(run)) {
      const std::optional<Record> later = newer.records->Find(record->key);
      if (!later || later->version < record->version) return false;
    }
  }
  return true;
}

}  // namespace

Version SlotState::CommitOf(const Copy& of) const {
  const bool is_members = replica != nullptr && &of == copy.get();
  return is_members ? std::max(of.through, replica->commit()) : of.through;
}

Copy& SlotTable::StartCopy(Slot slot, Version commit, Version last_write) {
  auto copy = std::make_unique<Copy>();
  copy->id = ++copies_made_;
  copy->slot = slot;
  copy->watcher = watcher_;
  copy->since = copy->through = commit;
  copy->rests_on = last_write;
  copy->last_write = copy->RestsOn();
  copy->is_young = !copy->IsComplete() && last_write != kUnknownWrite;
  // The install follows, but a loss of power may leave only this state on the disk.
  copy->installed = EpochOf(commit);
  copy->records = context_.store.Create();
  copy->records->KeepTombstones(!copy->IsComplete() && !Planted("fill.drops_tombstones"));
  copy->older = std::move(slots_[slot].copy);
  slots_[slot].copy = std::move(copy);
  if (watcher_ != nullptr) watcher_->OnStarted(*slots_[slot].copy);
  return *slots_[slot].copy;
}

void SlotTable::NoteAdopted(Copy& copy) {
  if (std::exchange(copy.loaded, false)) {
    Mark("disk.copy_adopted");
    --loaded_count_;
  }
  copy.lacks_tail = false;
  copy.NoteAdvance();
}

bool SlotTable::FoldIntoOlder(Slot slot, bool after_loss, bool is_the_only_way) {
  Copy& newer = *slots_[slot].copy;
  // A recovery that a loss of power interrupted leaves unfinished copies above the complete one,
  // or a complete one that overlaps the unfinished ones of others. Pulling is simpler, if it fits.
  const bool is_tight =
      after_loss && !FitsBesideLoadedCopies(slot) && !Planted("loss.decider_needs_a_slot_twice");
  std::unique_ptr<Copy>* link = &newer.older;
  while (is_tight && *link != nullptr && (*link)->loaded && !(*link)->IsComplete()) {
    link = &(*link)->older;
  }
  Copy* found = after_loss ? link->get() : newer.CompleteOlder();
  if (found == nullptr || !found->IsComplete()) return false;
  Copy& older = *found;
  // A map that a coordinator of format 3 has rebuilt has another order of keys.
  if (!older.records->HashesLike(*newer.records)) return false;
  const size_t bytes_max = after_loss || is_the_only_way ? kFoldedInNeedBytesMax : kFoldedBytesMax;
  if (newer.records->MemoryBytes() > (is_tight ? kFoldedWithoutRoomBytesMax : bytes_max))
    return false;
  // A member's `through` stands still from its install. A donor leaves out the records that are
  // later than what its copy claims, so a disk that was told too little would lose those keys.
  const Version commit = slots_[slot].CommitOf(newer);
  if (after_loss && older.through > newer.since &&
      !(is_tight && older.through <= commit && ReplacesWhatOverlaps(newer, older))) {
    return false;
  }
  if (!older.CatchUp(newer.since, context_.events)) return false;
  Mark("copy.folded_into_an_older_one");
  // The unfinished copies stay below it until it has been saved anew, since the disk may have their
  // writes nowhere else.
  if (link != &newer.older) {
    std::unique_ptr<Copy> lifted = std::exchange(*link, std::move(older.older));
    lifted->older = std::move(newer.older);
    newer.older = std::move(lifted);
  }
  // As one entry, so that the disk has all of it or none.
  Entry changes{.slot = slot, .version = commit};
  LogCursor cursor{};
  newer.records->Export(cursor, std::numeric_limits<size_t>::max(), {}, changes.records);
  older.Apply(changes, context_.events);
  older.installed = newer.installed;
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

bool SlotTable::BeginToAbsorbOlder(Slot slot) {
  Copy& newer = *slots_[slot].copy;
  Copy& older = *newer.CompleteOlder();
  if (!older.CatchUp(newer.since, context_.events)) return false;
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
  return loaded_bytes <= copy.records->NeededBytes() + context_.pool.RoomForCopies();
}

void SlotTable::FreeLoadedCopiesThatAreBehind(Slot slot) {
  Copy& copy = *slots_[slot].copy;
  Mark("disk.made_way_for_a_better_copy");
  // In a recovery only the decider can use a copy from before it, however far that goes.
  const Tablet* tablet = context_.map.FindTablet(slot);
  const Epoch first = tablet == nullptr ? Epoch{} : tablet->FirstEpochToPull(context_.self);
  FreeIf(copy.older, [&](const Copy& older) {
    const bool is_barred = older.installed < first && first <= copy.installed;
    return older.loaded && (is_barred || std::max(older.through, older.Reach()) < copy.since);
  });
}

void SlotTable::AddLoaded(std::unique_ptr<Copy> copy) {
  copies_made_ = std::max(copies_made_, copy->id);
  copy->loaded = true;
  copy->last_write = copy->through;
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

void SlotTable::Suspect(Slot slot, Suspicion suspicion) {
  if (suspects_.emplace(slot, suspicion).second && watcher_ != nullptr) watcher_->OnTorn(slot);
}

void SlotTable::ClearSuspect(Slot slot) {
  if (suspects_.erase(slot) > 0 && watcher_ != nullptr) watcher_->OnTorn(slot);
}

void SlotTable::NoteTorn(Slot slot) {
  if (torn_.insert(slot).second && watcher_ != nullptr) watcher_->OnTorn(slot);
}

void SlotTable::ForgetTorn() {
  for (const Slot slot : std::exchange(torn_, {})) {
    if (watcher_ != nullptr) watcher_->OnTorn(slot);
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
    const bool early = Planted("donor.frees_before_lineage_ends") && tablet.started;
    const Epoch settled = early ? tablet.epoch : tablet.settled;
    const bool may_free_loaded = MayFreeLoaded(tablet);
    const bool in_the_way = may_free_loaded && AreOldCopiesInTheWay(tablet);
    for (const Slot slot : slice.Intersect(tablet.slots).Each()) {
      SlotState& state = slots_[slot];
      CHECK(state.replica == nullptr || state.copy->installed >= settled);
      // Whoever was away frees its copy now too.
      if (state.copy != nullptr && state.copy->installed <= settled) state.copy->ForgetDeletions();
      FreeIf(state.copy, [&](const Copy& copy) {
        const bool is_old = copy.installed < settled;
        return copy.loaded ? in_the_way || (is_old && may_free_loaded) : is_old;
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
  return tablet.started && context_.map.CountCompleteCopies(tablet) >= 2 &&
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
    const std::unique_ptr<Copy> copy = std::exchange(*link, std::move((*link)->older));
    if (copy->loaded) --loaded_count_;
    if (watcher_ != nullptr) watcher_->OnDropped(*copy);
    context_.store.Discard(std::move(copy->records));
    context_.store.Discard(std::move(copy->absorbed));
  }
}

}  // namespace gimbal
