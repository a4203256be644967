#include "disk/replay.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/marks.h"
#include "store/prefetch.h"
#include "wire/codec.h"

namespace gimbal {
namespace {

// A count is only a hint, and must not be able to claim much memory.
constexpr uint32_t kRecordsExpectedMax = 1 << 20;

// With every slot in one shard, the batches take 64 MiB while it loads.
constexpr size_t kBatchBytes = 4096;

// Items are decoded in groups, so that their cache misses overlap.
constexpr size_t kItemsAhead = 32;

bool Is(const Copy* copy, const CopyName& name) {
  return copy != nullptr && CopyName{copy->slot, copy->id} == name;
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
  while (store_.HasWork()) store_.Work();
  return true;
}

bool Replay::ReplayAhead() {
  const auto each_batch = [this](auto visit) {
    for (const auto& [position, item] : ahead_) {
      if (const auto* applied = std::get_if<item::Applied>(&item)) {
        visit(batches_[applied->copy.slot]);
      }
    }
  };
  each_batch([](const Batch& batch) { PrefetchObject(batch); });
  each_batch([](const Batch& batch) {
    PrefetchLines(batch.records.data() + batch.records.size(), kLinesPerRecord + 1);
  });
  return std::ranges::all_of(ahead_, [this](const auto& next) {
    item_position_ = next.first;
    closed_.reset();
    return std::visit([this](const auto& body) { return On(body); }, next.second);
  });
}

void Replay::Gap() {
  if (Planted("disk.replays_across_a_gap")) return;
  MergeBatches();
  ++run_;
  sweep_.reset();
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

bool Replay::On(const item::Image& image) {
  MergeBatch(image.copy.slot);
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
    copy->records->Expect(std::min(image.record_count, kRecordsExpectedMax));
    sweep_ = std::move(copy);
  } else {
    Finish(std::move(copy));
  }
  return true;
}

bool Replay::On(const item::Swept& swept) {
  if (sweep_ == nullptr) return true;
  MergeBatch(sweep_->slot);
  if (!sweep_->records->MergeRun(swept.records)) return false;
  if (swept.last) Finish(std::move(sweep_));
  return true;
}

bool Replay::On(const item::Applied& applied) {
  Batch& batch = batches_[applied.copy.slot];
  if (batch.copy != applied.copy.id ||
      batch.records.size() + applied.records.size() > kBatchBytes) {
    MergeBatch(applied.copy.slot);
  }
  batch.copy = applied.copy.id;
  batch.through = std::max(batch.through, applied.version);
  batch.records.reserve(kBatchBytes);
  batch.records += applied.records;
  if (batch.records.size() > kBatchBytes) {
    MergeBatch(applied.copy.slot);
    batch.records.shrink_to_fit();
  }
  return true;
}

void Replay::MergeBatch(Slot slot) {
  Batch& batch = batches_[slot];
  if (batch.copy == 0) return;
  const CopyName name{slot, std::exchange(batch.copy, 0)};
  PrefetchLines(batch.records.data(),
                std::min(batch.records.size(), kBatchBytes) / kCacheLineBytes);
  for (Copy* copy : {Following(name), BeingSwept(name)}) {
    if (copy == nullptr) continue;
    CHECK(copy->records->MergeRun(batch.records));
    copy->through = std::max(copy->through, batch.through);
  }
  batch.through = {};
  batch.records.clear();
}

void Replay::MergeBatches() {
  for (const Slot slot : kAllSlots.Each()) MergeBatch(slot);
}

bool Replay::On(const item::Advanced& advanced) {
  MergeBatch(advanced.copy.slot);
  for (Copy* copy : {Following(advanced.copy), BeingSwept(advanced.copy)}) {
    if (copy == nullptr) continue;
    copy->installed = advanced.installed;
    copy->through = advanced.through;
  }
  return true;
}

bool Replay::On(const item::Dropped& dropped) {
  MergeBatch(dropped.copy.slot);
  if (BeingSwept(dropped.copy) != nullptr) sweep_.reset();
  Remove(dropped.copy);
  return true;
}

bool Replay::On(const item::Closed& closed) {
  const auto is_behind = [&](const std::unique_ptr<Copy>& copy) { return copy->saved.run != run_; };
  size_t following = 0;
  for (const Copies& copies : slots_) {
    following += copies.size() - std::ranges::count_if(copies, is_behind);
  }
  if (following != closed.copies && !Planted("disk.trusts_any_closed_stream")) return true;
  // These were dropped during a gap.
  for (Copies& copies : slots_) {
    copies.erase(std::remove_if(copies.begin(), copies.end(), is_behind), copies.end());
  }
  closed_ = closed;
  return true;
}

void Replay::RestoreTails() {
  for (item::PendingEntry& pending : closed_->pending) {
    Copy* copy = Following({pending.entry.slot, pending.copy});
    if (copy != nullptr) copy->pending.push_back(std::move(pending.entry));
  }
  for (const CopyName& name : closed_->lacking_tails) {
    if (Copy* copy = Following(name)) copy->lacks_tail = true;
  }
}

std::vector<std::unique_ptr<Copy>> Replay::TakeCopies() {
  MergeBatches();
  if (closed_) RestoreTails();
  std::vector<std::unique_ptr<Copy>> all;
  for (Copies& copies : slots_) std::ranges::move(copies, std::back_inserter(all));
  for (const auto& copy : all) {
    if (copy->saved.run != run_) copy->saved.run = 0;
    if (!closed_) copy->lacks_tail = true;
  }
  std::ranges::sort(all, {}, [](const auto& copy) { return copy->saved.image_at; });
  return all;
}

}  // namespace gimbal
