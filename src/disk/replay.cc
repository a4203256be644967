#include "disk/replay.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/marks.h"
#include "base/prefetch.h"
#include "store/record/record_layout.h"
#include "wire/codec.h"

namespace gimbal {
namespace {

// A count is only a hint, and must not be able to claim much memory.
constexpr uint32_t kRecordsExpectedMax = 1 << 20;

// A stream that ended long before the other shards' may have ONCE records whose memory those have
// taken since. They must not keep the server from starting.
constexpr size_t kExpiredOutcomesShare = 32;

// Items are decoded in groups, so that their cache misses overlap.
constexpr size_t kItemsAhead = 32;

constexpr size_t kErasedBytesAtOnce = 1 << 20;

bool Is(const Copy* copy, const CopyName& name) {
  return copy != nullptr && CopyName{copy->slot, copy->id} == name;
}

void AdvanceTo(Version through, Copy& copy) {
  copy.through = through;
  copy.pending.erase(copy.pending.begin(),
                     std::ranges::upper_bound(copy.pending, through, {}, &Entry::version));
}

// An install replaces the pending entries.
void AdvanceTo(Epoch installed, Version through, Copy& copy) {
  if (std::exchange(copy.installed, installed) != installed) copy.pending.clear();
  AdvanceTo(through, copy);
}

}  // namespace

bool Replay::Take(std::string_view items, StreamPosition position) {
  const StreamPosition end = position + items.size();
  bool sound = true;
  while (sound && !items.empty()) {
    ahead_.clear();
    while (sound && !items.empty() && ahead_.size() < kItemsAhead) {
      sound = Decode(items, ahead_.emplace_back(end - items.size(), Item{}).second);
      if (!sound) ahead_.pop_back();
    }
    sound = ReplayAhead() && sound;
  }
  if (!sound) {
    closed_.reset();
    Gap();
    return false;
  }
  // The rest of the upkeep can wait until the shard serves, and much of it will be undone by then.
  while (store_.HasUrgentWork()) store_.Work();
  return true;
}

// Entries come in no order of slots, and alone each would miss the cache several times in a row.
void Replay::PrefetchAhead() const {
  const auto each_entry = [this](auto visit) {
    for (const auto& [position, item] : ahead_) {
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

bool Replay::ReplayAhead() {
  PrefetchAhead();
  return std::ranges::all_of(ahead_, [this](const auto& next) {
    item_position_ = next.first;
    closed_.reset();
    if (!std::holds_alternative<item::Closed>(next.second)) {
      closing_parts_.clear();
      expected_.reset();
    }
    return std::visit([this](const auto& body) { return this->On(body); }, next.second);
  });
}

void Replay::Gap() {
  if (Planted("disk.replays_across_a_gap")) return;
  AbandonSweep();
  ++run_;
  run_ended_at_.push_back(run_ended_at_.back());
  closed_.reset();
  closing_parts_.clear();
  expected_.reset();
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

bool Replay::LeavesOut(const Record& record, Slot slot, bool in_an_image) {
  if (record.key.space != KeySpace::kOnce) return false;
  if (knows_what_is_old_) {
    // The shard had forgotten it when the stream ended, even if the clock has been set back since.
    return record.version <= old_through_[slot] && record.ExpiredAt(std::max(now_, ended_at_));
  }
  if (!record.ExpiredAt(now_) || !SeemsOld(record, in_an_image)) return false;
  old_through_[slot] = std::max(old_through_[slot], record.version);
  return true;
}

// Even an image near the end has ONCE records that were erased before the stream ended.
bool Replay::SeemsOld(const Record& record, bool in_an_image) {
  if (in_an_image && !record.ExpiredAt(ended_at_)) return false;
  if (!near_the_end_) return true;
  size_t& loaded = in_an_image ? expired_image_bytes_loaded_ : expired_bytes_loaded_;
  loaded += EncodedSize(record);
  return loaded > store_.pool().Budget() / kExpiredOutcomesShare;
}

bool Replay::MergeSwept(std::string_view run, Copy& copy) {
  if (skips_records_) return true;
  std::string kept;
  std::string_view rest = run;
  while (const std::optional<Record> record = TakeRecord(rest)) {
    if (!LeavesOut(*record, copy.slot, /*in_an_image=*/true)) continue;
    kept += run.substr(0, run.size() - rest.size() - EncodedSize(*record));
    run = rest;
  }
  return copy.records->MergeBulk(kept.empty() ? run : kept.append(run));
}

void Replay::Restore(std::string_view run, Copy& copy) {
  if (skips_records_) return;
  std::string_view rest = run;
  while (const std::optional<Record> record = TakeRecord(rest)) {
    if (!LeavesOut(*record, copy.slot, /*in_an_image=*/false)) continue;
    copy.records->Restore(run.substr(0, run.size() - rest.size() - EncodedSize(*record)));
    run = rest;
  }
  copy.records->Restore(run);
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

bool Replay::On(const item::Image& image) {
  const uint32_t expected = skips_records_ ? 0 : std::min(image.record_count, kRecordsExpectedMax);
  if (image.swept) {
    AbandonSweep();
    if (Copy* same = Following(image.copy)) {
      AdvanceTo(image.installed, image.through, *same);
      if (!same->IsComplete()) same->records->Expect(expected);
      sweep_in_place_ = {image.copy, item_position_, image.since};
      return true;
    }
    if (foreseen_) {
      if (!std::ranges::binary_search(*foreseen_, item_position_)) return true;
      Remove(image.copy);
    }
  }
  auto copy = std::make_unique<Copy>();
  copy->slot = image.copy.slot;
  copy->id = image.copy.id;
  copy->installed = image.installed;
  copy->since = image.since;
  copy->through = image.through;
  copy->saved = {.run = run_, .image_at = item_position_};
  copy->records = store_.Create();
  copy->records->KeepTombstones(!copy->IsComplete());
  if (image.swept) {
    copy->records->Expect(expected);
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
  copy->Extend(sweep.since);
  return true;
}

bool Replay::On(const item::Swept& swept) {
  if (sweep_in_place_) return GoOnInPlace(swept);
  if (sweep_ == nullptr) return true;
  if (!MergeSwept(swept.records, *sweep_)) return false;
  if (!swept.last) return true;
  ended_images_.push_back(sweep_->saved.image_at);
  Finish(std::move(sweep_));
  return true;
}

bool Replay::On(const item::Applied& applied) {
  for (Copy* copy : {Following(applied.copy), BeingSwept(applied.copy)}) {
    if (copy == nullptr) continue;
    Restore(applied.records, *copy);
    AdvanceTo(std::max(copy->through, applied.version), *copy);
  }
  return true;
}

bool Replay::On(const item::Advanced& advanced) {
  for (Copy* copy : {Following(advanced.copy), BeingSwept(advanced.copy)}) {
    if (copy != nullptr) AdvanceTo(advanced.installed, advanced.through, *copy);
  }
  return true;
}

bool Replay::On(const item::Dropped& dropped) {
  if (BeingSwept(dropped.copy) != nullptr) sweep_.reset();
  Remove(dropped.copy);
  return true;
}

void Replay::RestoreTail(const std::vector<item::PendingEntry>& tail) {
  if (tail.empty()) return;
  const CopyName name{tail.front().entry.slot, tail.front().copy};
  for (Copy* copy : {Following(name), BeingSwept(name)}) {
    if (copy == nullptr) continue;
    copy->pending.clear();
    for (const item::PendingEntry& pending : tail) {
      if (pending.entry.version > copy->through) copy->pending.push_back(pending.entry);
    }
  }
}

// The note is about the image that began last, and not about the one that this will replace.
void Replay::RestoreRestsOn(const CopyName& name, const CopyName& content) {
  Copy* copy = BeingSwept(name) != nullptr ? BeingSwept(name) : Following(name);
  if (copy == nullptr) return;
  copy->is_young = content.slot != 0;
  copy->rests_on = Version{content.id - 1};
}

void Replay::EndYouth(const std::vector<CopyName>& names) {
  for (const CopyName& name : names) {
    for (Copy* copy : {Following(name), BeingSwept(name)}) {
      if (copy != nullptr) copy->is_young = false;
    }
  }
}

bool Replay::On(item::Closed closed) {
  if (closed.copies == item::Closed::kRestsOn) {
    if (closed.lacking_tails.size() != 2) return false;
    RestoreRestsOn(closed.lacking_tails[0], closed.lacking_tails[1]);
    return true;
  }
  if (closed.copies == item::Closed::kGrown) {
    EndYouth(closed.lacking_tails);
    return true;
  }
  if (closed.copies == item::Closed::kTorn) {
    for (const auto [slot, state] : closed.lacking_tails) {
      torn_.erase(slot);
      if (state == 2) torn_.insert(slot);
    }
    return true;
  }
  if (closed.copies == item::Closed::kTail) {
    RestoreTail(closed.pending);
    return true;
  }
  if (closed.copies == item::Closed::kOldThrough) return true;
  if (closed.copies == item::Closed::kExpectedSlots) {
    expected_.emplace();
    for (const auto [first, size] : closed.lacking_tails) {
      if (size > kSlotCount - first) return false;
      expected_->push_back({first, static_cast<Slot>(first + size - 1)});
    }
    return true;
  }
  if (closed.copies == item::Closed::kPart) {
    std::ranges::move(closed.pending, std::back_inserter(closing_parts_));
    return true;
  }
  closed_expecting_ = std::exchange(expected_, std::nullopt).value_or(std::vector{kAllSlots});
  std::vector<item::PendingEntry> parts = std::exchange(closing_parts_, {});
  if (closed.copies >= item::Closed::kHasParts) {
    closed.copies -= item::Closed::kHasParts;
    closed.pending = std::move(parts);
  }
  const auto is_behind = [&](const std::unique_ptr<Copy>& copy) { return copy->saved.run != run_; };
  size_t following = 0;
  for (const Copies& copies : slots_) {
    following += copies.size() - std::ranges::count_if(copies, is_behind);
  }
  if (following != closed.copies && !Planted("disk.trusts_any_closed_stream")) return true;
  // These were dropped during a gap.
  for (Copies& copies : slots_) {
    copies.erase(std::remove_if(copies.begin(), copies.end(), is_behind), copies.end());
    for (const auto& copy : copies) copy->pending.clear();
  }
  // A clean stop loses no write, so only copies that a crash had cut short before it stay young.
  std::vector<Copy*> cut_short;
  for (const CopyName& name : closed.lacking_tails) {
    Copy* copy = Following(name);
    if (copy != nullptr && copy->is_young) cut_short.push_back(copy);
  }
  for (Copies& copies : slots_) {
    for (const auto& copy : copies) copy->is_young = false;
  }
  for (Copy* copy : cut_short) copy->is_young = true;
  // They also count if the next incarnation crashes.
  for (item::PendingEntry& pending : std::exchange(closed.pending, {})) {
    Copy* copy = Following({pending.entry.slot, pending.copy});
    if (copy != nullptr) copy->pending.push_back(std::move(pending.entry));
  }
  closed_ = std::move(closed);
  return true;
}

WallMs Replay::SavedAt() const {
  WallMs oldest = run_ended_at_.back();
  for (const Copies& copies : slots_) {
    if (copies.empty()) continue;
    const auto& best = *std::ranges::max_element(copies, {}, [](const auto& copy) {
      return std::pair(copy->IsComplete(), copy->saved.run);
    });
    oldest = std::min(oldest, run_ended_at_[best->saved.run - 1]);
  }
  return oldest;
}

std::vector<std::unique_ptr<Copy>> Replay::TakeCopies() {
  AbandonSweep();
  const item::Closed closed = closed_.value_or(item::Closed{});
  for (const CopyName& name : closed.lacking_tails) {
    if (Copy* copy = Following(name)) copy->lacks_tail = true;
  }
  std::vector<std::unique_ptr<Copy>> all;
  for (Copies& copies : slots_) std::ranges::move(copies, std::back_inserter(all));
  for (const auto& copy : all) {
    copy->records->EndRestoring();
    if (copy->saved.run != run_) copy->saved.run = 0;
    if (!closed_) copy->lacks_tail = true;
  }
  std::ranges::sort(all, {}, [](const auto& copy) { return copy->saved.image_at; });
  return all;
}

}  // namespace gimbal
