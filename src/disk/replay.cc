#include "disk/replay.h"

#include <algorithm>
#include <array>
#include <functional>
#include <ranges>
#include <set>
#include <utility>

#include "base/marks.h"
#include "base/prefetch.h"
#include "disk/horizons.h"
#include "store/outcome_floor.h"
#include "store/record/record_layout.h"

namespace gimbal {
namespace {

// A count is only a hint, and must not be able to claim much memory.
constexpr uint32_t kRecordsExpectedMax = 1 << 20;

// Items are replayed in groups, so that their cache misses overlap.
constexpr size_t kItemsAhead = 32;

constexpr size_t kErasedBytesAtOnce = 1 << 20;

// The server's other shards may need the memory for their loads, so a shard's tombstones may take
// only the larger of these, of its data and of the budget.
constexpr size_t kTombstonesShareOfData = 32;
constexpr size_t kTombstonesShareOfBudget = 1024;

bool Is(const Copy* copy, const CopyName& name) {
  return copy != nullptr && CopyName{copy->slot, copy->id} == name;
}

void AdvanceTo(Version through, Copy& copy) {
  copy.through = std::max(copy.through, through);
  copy.pending.erase(copy.pending.begin(),
                     std::ranges::upper_bound(copy.pending, copy.through, {}, &Entry::version));
}

// Of an Image or an Advanced. An install replaces the pending entries.
void TakeState(const auto& state, Copy& copy) {
  if (std::exchange(copy.installed, state.installed) != state.installed) copy.pending.clear();
  copy.voids = state.voids;
  copy.as_of = state.as_of;
  AdvanceTo(state.through, copy);
}

}  // namespace

bool Replay::Take(std::span<const DecodedBlock::PlacedItem> items) {
  for (size_t next = 0; next < items.size(); ++next) {
    if (next % kItemsAhead == 0) {
      Prefetch(items.subspan(next, std::min(kItemsAhead, items.size() - next)));
    }
    item_position_ = items[next].at;
    closed_.reset();
    if (!std::visit([this](const auto& body) { return this->On(body); }, items[next].item)) {
      return false;
    }
  }
  // The rest of the upkeep can wait until the shard serves, and much of it will be undone by then.
  while (store_.HasUrgentWork()) store_.Work();
  return true;
}

// Entries come in no order of slots, and alone each would miss the cache several times in a row.
void Replay::Prefetch(std::span<const DecodedBlock::PlacedItem> items) const {
  const auto each_entry = [items](auto visit) {
    for (const auto& [position, item] : items) {
      if (const auto* applied = std::get_if<item::Applied>(&item)) visit(*applied);
    }
  };
  each_entry([this](const item::Applied& applied) {
    for (const auto& copy : slots_[applied.copy.slot]) PrefetchLines(copy.get(), 2);
  });
  std::array<SlotStore::Probe, kItemsAhead> probes{};
  size_t count = 0;
  each_entry([&](const item::Applied& applied) {
    const Copy* copy = Following(applied.copy);
    if (copy == nullptr || applied.records.empty()) return;
    const Record first = EncodedRecord(applied.records.data()).Decode();
    probes.at(count++) = {copy->records.get(), IndexHashOf(store_.secret(), first.key)};
  });
  SlotStore::Prefetch(std::span(probes).first(count), SlotStore::Purpose::kMerge);
}

void Replay::SetIsFormat1(bool is_format1) {
  if (Planted("format1.entries_pass_for_commit_points")) return;
  if (!std::exchange(is_format1_, is_format1) || is_format1) return;
  for (const Copies& copies : slots_) {
    for (const auto& copy : copies) {
      // A sealed copy would have said where those entries took it, so the epoch had started.
      const Version start = StartOf(copy->installed);
      if (amid_inherited_.contains({copy->slot, copy->id}) &&
          (copy->pending.empty() || copy->pending.front().version > start)) {
        AdvanceTo(start, *copy);
      }
      copy->last_write = copy->through;
    }
  }
  amid_inherited_.clear();
}

void Replay::EndRun() {
  ReachCommitPoints();
  for (Copies& copies : slots_) {
    const auto is_provisional = [](const std::unique_ptr<Copy>& copy) {
      return copy->saved.base == Copy::Base::kAwaited && !copy->IsComplete();
    };
    const auto kept_end = std::remove_if(copies.begin(), copies.end(), is_provisional);
    if (kept_end != copies.end()) Mark("disk.left_out_a_provisional_copy");
    copies.erase(kept_end, copies.end());
  }
}

void Replay::Gap() {
  if (Planted("disk.replays_across_a_gap")) return;
  AbandonSweep();
  ReachCommitPoints();
  ++run_;
  run_ended_at_.push_back(run_ended_at_.back());
  closed_.reset();
}

Copy* Replay::Following(const CopyName& name) const {
  for (const auto& copy : slots_[name.slot]) {
    if (copy->id == name.id && copy->saved.run == run_) return copy.get();
  }
  return nullptr;
}

Copy* Replay::BeingSwept(const CopyName& name) const {
  return Is(sweep_.get(), name) ? sweep_.get() : nullptr;
}

void Replay::Remove(const CopyName& name) {
  Copies& copies = slots_[name.slot];
  const auto found = std::ranges::find(copies, name.id, [](const auto& copy) { return copy->id; });
  if (found != copies.end()) copies.erase(found);
}

void Replay::Finish(std::unique_ptr<Copy> copy) {
  Remove({copy->slot, copy->id});
  slots_[copy->slot].push_back(std::move(copy));
}

bool Replay::LeavesOut(const Record& record) const {
  // Every share needs the floor, to forget its outcomes by.
  if (!keys_.Has(record.key) && record.key != OutcomeFloor::kKey) return true;
  return record.key.space == KeySpace::kOnce && record.ExpiredAt(outcomes_expired_by_);
}

bool Replay::MergeSwept(std::string_view run, Copy& copy) {
  std::string kept;
  std::string_view rest = run;
  while (const std::optional<Record> record = TakeRecord(rest)) {
    if (!LeavesOut(*record)) continue;
    kept += run.substr(0, run.size() - rest.size() - EncodedSize(*record));
    run = rest;
  }
  return copy.records->MergeBulk(kept.empty() ? run : kept.append(run));
}

void Replay::Restore(std::string_view run, Copy& copy) {
  std::string_view rest = run;
  bool raises_the_floor = false;
  while (const std::optional<Record> record = TakeRecord(rest)) {
    raises_the_floor |= record->key == OutcomeFloor::kKey;
    if (!LeavesOut(*record)) continue;
    copy.records->Restore(run.substr(0, run.size() - rest.size() - EncodedSize(*record)));
    run = rest;
  }
  copy.records->Restore(run);
  // Their erasure is not logged.
  if (raises_the_floor) ForgetOutcomes(*copy.records);
}

// A partial copy must not keep the bulk of an image that never ended: a recovery might pull that
// from it, and so need the memory twice.
void Replay::AbandonSweep() {
  sweep_.reset();
  const std::optional<SweepInPlace> sweep = std::exchange(sweep_in_place_, std::nullopt);
  Copy* copy = sweep ? Following(sweep->copy) : nullptr;
  if (copy == nullptr || copy->since == sweep->since) return;
  std::string bytes;
  LogCursor cursor{};
  for (bool ended = false; !ended; bytes.clear()) {
    ended = copy->records->Export(cursor, kErasedBytesAtOnce, {.through = copy->since}, bytes);
    std::string_view run = bytes;
    while (const std::optional<Record> record = TakeRecord(run)) copy->records->Erase(record->key);
  }
  while (store_.HasWork()) store_.Work();
}

bool Replay::PassesOver(const item::Image& image) {
  passed_over_.erase(image.copy);
  if (is_format1_ || set_back_.contains(image.copy) ||
      Planted("disk.an_older_image_replaces_a_newer"))
    return false;
  for (const auto& copy : slots_[image.copy.slot]) {
    if (!Is(copy.get(), image.copy) || image.through > copy->through ||
        std::pair(image.installed, image.through) >= std::pair(copy->installed, copy->through)) {
      continue;
    }
    passed_over_.insert(image.copy);
    return true;
  }
  return false;
}

void Replay::NoteProgress(const CopyName& name, Epoch installed, Version through) {
  if (!passed_over_.contains(name)) return;
  for (const auto& copy : slots_[name.slot]) {
    if (Is(copy.get(), name) && (installed > copy->installed || through > copy->through))
      set_back_.insert(name);
  }
}

bool Replay::On(const item::Image& image) {
  const uint32_t expected =
      std::min(image.record_count, kRecordsExpectedMax) * keys_.count / KeyShare::kParts;
  if (image.swept) {
    AbandonSweep();
    if (Copy* same = Following(image.copy)) {
      KeepDeletions(*same);
      TakeState(image, *same);
      same->last_write = std::max(same->last_write, image.last_write);
      if (!same->IsComplete()) same->records->Expect(expected);
      sweep_in_place_ = {image.copy, item_position_, image.since};
      return true;
    }
    if (PassesOver(image)) return true;
  }
  auto copy = std::make_unique<Copy>();
  copy->slot = image.copy.slot;
  copy->id = image.copy.id;
  copy->since = image.since;
  copy->last_write = image.last_write;
  copy->thinned_through = image.thinned_through;
  TakeState(image, *copy);
  copy->saved = {.run = run_,
                 .image_at = item_position_,
                 .base = image.provisional ? Copy::Base::kAwaited : Copy::Base::kOverdue};
  copy->records = store_.Create(copy->slot);
  copy->records->KeepTombstones(!copy->IsComplete());
  KeepDeletions(*copy);
  if (image.swept) {
    copy->records->Expect(expected);
    sweep_horizon_ = copy->horizon;
    sweep_ = std::move(copy);
  } else {
    Finish(std::move(copy));
  }
  return true;
}

bool Replay::GoOnInPlace(const item::Swept& swept) {
  const SweepInPlace sweep = *sweep_in_place_;
  Copy* copy = Following(sweep.copy);
  if (copy != nullptr && !copy->IsComplete() && !MergeSwept(swept.records, *copy)) return false;
  if (!swept.last) return true;
  sweep_in_place_.reset();
  if (copy == nullptr) return true;
  copy->saved.image_at = sweep.image_at;
  if (!copy->IsComplete()) copy->Extend(sweep.since);
  return true;
}

bool Replay::On(const item::Swept& swept) {
  if (sweep_in_place_) return GoOnInPlace(swept);
  if (sweep_ == nullptr) return true;
  if (!MergeSwept(swept.records, *sweep_)) return false;
  if (!swept.last) return true;
  Finish(std::move(sweep_));
  return true;
}

bool Replay::On(const item::Applied& applied) {
  NoteProgress(applied.copy, EpochOf(applied.version), applied.version);
  for (Copy* copy : {Following(applied.copy), BeingSwept(applied.copy)}) {
    if (copy == nullptr) continue;
    KeepDeletions(*copy);
    Restore(applied.records, *copy);
    copy->last_write = std::max(copy->last_write, applied.version);
    // A fold brings a copy into a later epoch, and the item that says so may be lost.
    if (copy->installed < EpochOf(applied.version)) {
      copy->installed = EpochOf(applied.version);
      copy->pending.clear();
    }
    if (is_format1_ && copy->installed > EpochOf(applied.version)) {
      amid_inherited_.insert(applied.copy);
    }
    AdvanceTo(applied.version, *copy);
    ShedBurdensomeTombstones(*copy);
  }
  return true;
}

bool Replay::On(const item::Advanced& advanced) {
  NoteProgress(advanced.copy, advanced.installed, advanced.through);
  for (Copy* copy : {Following(advanced.copy), BeingSwept(advanced.copy)}) {
    if (copy == nullptr) continue;
    KeepDeletions(*copy);
    TakeState(advanced, *copy);
    amid_inherited_.erase(advanced.copy);
  }
  return true;
}

bool Replay::On(const item::Dropped& dropped) {
  if (BeingSwept(dropped.copy) != nullptr) sweep_.reset();
  Remove(dropped.copy);
  return true;
}

bool Replay::On(const item::Tail& tail) {
  for (Copy* copy : {Following(tail.copy), BeingSwept(tail.copy)}) {
    if (copy == nullptr) continue;
    copy->pending = tail.entries;
    AdvanceTo(copy->through, *copy);
  }
  return true;
}

bool Replay::On(const item::Committed& committed) {
  for (size_t i = 0; i < committed.points.size(); ++i) {
    const LogPoint& point = committed.points[i];
    commit_points_[point.slots.first] = {point, committed.whole_as_of[i], item_position_};
  }
  return true;
}

// A copy whose image began later has got at least as far, or is not the one that was meant.
void Replay::TakeTo(const CommitPoint& commit, Slot slot) {
  for (const auto& copy : slots_[slot]) {
    if (copy->saved.run != run_ || copy->installed != EpochOf(commit.point.version) ||
        copy->saved.image_at > commit.position || copy->through > commit.point.version) {
      continue;
    }
    KeepDeletions(*copy);
    AdvanceTo(commit.point.version, *copy);
    if (commit.at != 0) copy->as_of = commit.at;
  }
}

void Replay::ReachCommitPoints() {
  for (const auto& [first, commit] : std::exchange(commit_points_, {})) {
    for (const Slot slot : commit.point.slots.Each()) TakeTo(commit, slot);
  }
}

bool Replay::On(const item::Kept& kept) {
  for (const CopyName& name : kept.copies) {
    for (Copy* copy : {Following(name), BeingSwept(name)}) {
      if (copy != nullptr) copy->saved.base = Copy::Base::kOverdue;
    }
  }
  return true;
}

bool Replay::On(const item::Abandoned& abandoned) {
  if (BeingSwept(abandoned.copy) != nullptr) sweep_.reset();
  if (sweep_in_place_ && sweep_in_place_->copy == abandoned.copy) AbandonSweep();
  if (Copy* copy = Following(abandoned.copy)) copy->saved.run = 0;
  return true;
}

bool Replay::On(const item::Thinned& thinned) {
  for (Copy* copy : {Following(thinned.copy), BeingSwept(thinned.copy)}) {
    if (copy != nullptr) copy->Thin(thinned.keys, thinned.through);
  }
  return true;
}

void Replay::KeepDeletions(Copy& copy) const {
  if (keeps_deletions_ && copy.horizon == Version{} && copy.IsComplete())
    SetHorizon(copy.through, copy);
}

bool Replay::On(const item::Horizon& horizon) {
  if (sweep_ != nullptr && sweep_horizon_ != Version{} && sweep_->horizon == sweep_horizon_) {
    SetHorizon(std::min(sweep_horizon_, horizon.after), *sweep_);
  }
  return true;
}

void Replay::ForgetDeletions() {
  if (std::exchange(forgot_deletions_, true)) return;
  keeps_deletions_ = false;
  if (sweep_ != nullptr) sweep_->ForgetDeletions();
  for (const Copies& copies : slots_) {
    for (const auto& copy : copies) {
      if (copy->records->TombstoneBytes() > 0) copy->ForgetDeletions();
    }
  }
}

bool Replay::On(const item::Closed& closed) {
  const auto is_behind = [&](const std::unique_ptr<Copy>& copy) { return copy->saved.run != run_; };
  const auto all = std::views::join(slots_);
  const size_t following = std::ranges::count_if(all, std::not_fn(is_behind));
  const bool any_behind = std::ranges::any_of(all, is_behind);
  const uint64_t ignored = any_behind ? 0 : item::Closed::kBesideAMissingFile;
  if (following != (closed.copies & ~ignored) && !Planted("disk.trusts_any_closed_stream"))
    return true;
  const std::set<CopyName> with_tails(closed.with_tails.begin(), closed.with_tails.end());
  for (Copies& copies : slots_) {
    // These were dropped during a gap.
    copies.erase(std::remove_if(copies.begin(), copies.end(), is_behind), copies.end());
    for (const auto& copy : copies) {
      // What it builds on is not cut short by a clean stop.
      copy->saved.base = Copy::Base::kOverdue;
      if (!with_tails.contains({copy->slot, copy->id})) copy->pending.clear();
    }
  }
  closed_ = closed;
  return true;
}

WallMs Replay::SavedAt() const {
  WallMs oldest = run_ended_at_.back();
  for (const Copies& copies : slots_) {
    if (copies.empty()) continue;
    const auto& best = *std::ranges::max_element(copies, {}, [](const auto& copy) {
      return std::pair(copy->IsComplete(), copy->saved.run);
    });
    if (best->saved.run != 0) oldest = std::min(oldest, run_ended_at_[best->saved.run - 1]);
  }
  return oldest;
}

// Format 1 has no times but those of its blocks.
WallMs Replay::TimeOf(const Copy& copy) const {
  return copy.as_of == 0 && copy.saved.run != 0 ? run_ended_at_[copy.saved.run - 1] : copy.as_of;
}

WallMs Replay::NoteFailure() {
  ReachCommitPoints();
  WallMs latest = 0;
  for (const Copies& copies : slots_) {
    for (const auto& copy : copies) latest = std::max(latest, TimeOf(*copy));
  }
  return latest;
}

void Replay::LimitTombstones() {
  size_t bytes = 0;
  for (const Copies& copies : slots_) {
    for (const auto& copy : copies) {
      KeepDeletions(*copy);
      if (copy->horizon != Version{}) bytes += copy->records->TombstoneBytes();
    }
  }
  if (bytes > std::max(store_.NeededBytes() / kTombstonesShareOfData,
                       store_.pool().Budget() / kTombstonesShareOfBudget)) {
    ForgetDeletions();
  }
}

// 0.2.0 could advance a sealed copy past an entry that it lacked. One that has all its pending
// entries needs no such advance, since it can catch up with any commit point of its epoch.
void Replay::TakeBackAdvances(const item::Closed& closed) {
  const std::set<CopyName> lacking_tails(closed.lacking_tails.begin(), closed.lacking_tails.end());
  for (const Copies& copies : slots_) {
    for (const auto& copy : copies) {
      if (lacking_tails.contains({copy->slot, copy->id})) continue;
      const Version shown = std::max({copy->last_write, copy->since, StartOf(copy->installed)});
      copy->through = std::min(copy->through, shown);
    }
  }
}

std::vector<std::unique_ptr<Copy>> Replay::TakeCopies() {
  AbandonSweep();
  if (closed_ && !is_format1_) TakeBackAdvances(*closed_);
  SetIsFormat1(false);
  EndRun();
  LimitTombstones();
  const item::Closed closed = closed_.value_or(item::Closed{});
  for (const CopyName& name : closed.lacking_tails) {
    if (Copy* copy = Following(name)) copy->lacks_tail = true;
  }
  std::vector<std::unique_ptr<Copy>> all;
  for (Copies& copies : slots_) std::ranges::move(copies, std::back_inserter(all));
  for (const auto& copy : all) {
    copy->records->EndRestoring();
    copy->as_of = TimeOf(*copy);
    if (copy->saved.run != run_) copy->saved.run = 0;
    copy->saved.since = copy->since;
    if (copy->IsComplete()) copy->saved.base = Copy::Base::kSynced;
    if (!closed_) copy->lacks_tail = true;
  }
  std::ranges::sort(all, {}, [](const auto& copy) { return copy->saved.image_at; });
  return all;
}

}  // namespace gimbal
