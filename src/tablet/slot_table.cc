#include "tablet/slot_table.h"

#include <algorithm>

#include "base/check.h"
#include "base/marks.h"

namespace gimbal {
namespace {

// Handing a slot's store to the discard queue touches a few cache lines.
constexpr size_t kSlotsFreedPerSlice = 64;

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

}  // namespace

Copy& SlotTable::StartCopy(Slot slot, Version commit) {
  auto copy = std::make_unique<Copy>();
  copy->id = ++copies_made_;
  copy->since = copy->through = commit;
  copy->records = context_.store.Create();
  copy->records->KeepTombstones(!copy->IsComplete() && !Planted("fill.drops_tombstones"));
  copy->older = std::move(slots_[slot].copy);
  slots_[slot].copy = std::move(copy);
  return *slots_[slot].copy;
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

void SlotTable::ScheduleFreeing(SlotRange slots) {
  const bool holds_any =
      std::ranges::any_of(slots.Each(), [&](Slot slot) { return slots_[slot].copy != nullptr; });
  if (holds_any && std::ranges::find(to_free_, slots) == to_free_.end()) to_free_.push_back(slots);
}

void SlotTable::FreeSome() {
  SlotRange& range = to_free_.front();
  const size_t count = std::min(range.Size(), kSlotsFreedPerSlice);
  const SlotRange slice{range.first, static_cast<Slot>(range.first + count - 1)};
  if (slice.last == range.last) {
    to_free_.pop_front();
  } else {
    range.first = slice.last + 1;
  }
  for (const Tablet& tablet : context_.map.Overlapping(slice)) {
    const bool early = Planted("donor.frees_before_lineage_ends") && tablet.started;
    for (const Slot slot : slice.Intersect(tablet.slots).Each()) {
      FreeOlderThan(early ? tablet.epoch : tablet.settled, slots_[slot]);
    }
  }
}

void SlotTable::FreeOlderThan(Epoch settled, SlotState& state) {
  std::unique_ptr<Copy>* link = &state.copy;
  while (*link != nullptr && (*link)->installed >= settled) link = &(*link)->older;
  CHECK(link != &state.copy || state.replica == nullptr);
  for (auto copy = std::move(*link); copy != nullptr; copy = std::move(copy->older)) {
    Mark("donor.freed");
    context_.store.Discard(std::move(copy->records));
  }
}

}  // namespace gimbal
