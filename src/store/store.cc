#include "store/store.h"

#include <algorithm>
#include <utility>

namespace gimbal {
namespace {

// Waste that is left alone, as one part in so many: while memory is plentiful, and while it is
// short. Winning back one byte costs up to that many bytes of copying. See journal/the-cleaner.md.
constexpr size_t kDeadShare = 8;
constexpr size_t kHoleShare = 48;
constexpr size_t kWasteShareWhenShort = 256;

// Beyond this, resident memory no longer follows the data, even if the pool has room.
constexpr size_t kUrgentShare = 3;
constexpr size_t kUrgentBytesMin = 4 * kMiB;

// The room that cleaning tries to keep: little, since dead space makes cleaning cheap, but enough
// that the largest record is still admitted when work turns urgent at half of it.
size_t RoomWanted(size_t budget) {
  return std::min(budget / 16, std::max(budget / 128, 5 * kMiB / 2));
}

// What one slice may do.
constexpr size_t kFreedBlocksMax = 48;
constexpr size_t kCompactedBytesMax = 48 * kKiB;
constexpr size_t kCostOfMovingABlock = 2 * kKiB;
constexpr size_t kCleanedRecordsMax = 96;
constexpr size_t kCostOfCleaningASlot = 16;

}  // namespace

Store::Store(MemoryPool& pool)
    : pool_(pool),
      room_wanted_(RoomWanted(pool.Budget())),
      negligible_bytes_(std::min(pool.Budget() / 2048, 128 * kKiB)),
      arena_(pool) {}

std::unique_ptr<SlotStore> Store::Create() {
  std::unique_ptr<SlotStore> slot(new SlotStore(*this, Account(pool_, arena_, usage_)));
  slot->place_ = slots_.size();
  slots_.push_back(slot.get());
  return slot;
}

void Store::Discard(std::unique_ptr<SlotStore> slot) {
  if (slot == nullptr || slot->MemoryBytes() == 0) return;
  Forget(*slot);
  discarded_.push_back(std::move(slot));
  compacting_after_discard_ = true;
}

void Store::Forget(SlotStore& slot) {
  slots_.back()->place_ = slot.place_;
  slots_[slot.place_] = slots_.back();
  slots_.pop_back();
  slot.store_ = nullptr;
  slot.account_.TransferTo(discarded_usage_);
}

size_t Store::DiscardedBytesLeft() const {
  if (!compacting_after_discard_) return 0;
  return discarded_usage_.held_bytes + Excess(arena_.HoleBytes(), arena_.Bytes(), kHoleShare);
}

bool Store::HasWork() const { return NextChore() != Chore::kNone; }

bool Store::HasUrgentWork() const {
  const size_t waste = usage_.dead_bytes + (compacting_after_discard_ ? 0 : arena_.HoleBytes());
  const bool bloated = waste > arena_.Bytes() / kUrgentShare + kUrgentBytesMin;
  return (bloated || pool_.Room() < room_wanted_ / 2) && HasWork();
}

void Store::Work() {
  switch (NextChore()) {
    case Chore::kNone:
      break;
    case Chore::kFree:
      FreeSlice();
      break;
    case Chore::kCompact:
      CompactSlice();
      break;
    case Chore::kClean:
      CleanSlice();
      break;
  }
  if (DiscardedBytesLeft() == 0) compacting_after_discard_ = false;
}

// Freeing comes first, so that nothing doomed is moved. Holes come before dead records once they
// are worth it, since cleaning only makes more holes.
Store::Chore Store::NextChore() const {
  if (!discarded_.empty()) return Chore::kFree;
  const size_t holes = arena_.CanCompact() ? arena_.HoleBytes() : 0;
  if (Excess(holes, arena_.Bytes(), kHoleShare) > 0) return Chore::kCompact;
  if (!PoolIsShort()) {
    const bool dirty = Excess(usage_.dead_bytes, usage_.log_bytes, kDeadShare) > 0;
    return dirty ? Chore::kClean : Chore::kNone;
  }
  const size_t waste = usage_.dead_bytes + usage_.loose_bytes;
  const bool can_clean = Excess(waste, usage_.log_bytes, kWasteShareWhenShort) > 0;
  const bool can_compact = Excess(holes, arena_.Bytes(), kWasteShareWhenShort) > 0;
  // Moving a block costs about a quarter of what cleaning it does.
  if (can_compact && (!can_clean || holes > waste / 4)) return Chore::kCompact;
  return can_clean ? Chore::kClean : Chore::kNone;
}

size_t Store::Excess(size_t bytes, size_t whole, size_t share) const {
  return bytes - std::min(bytes, std::max(whole / share, negligible_bytes_));
}

void Store::FreeSlice() {
  for (size_t blocks = 0; blocks < kFreedBlocksMax && !discarded_.empty(); ++blocks) {
    if (!discarded_.front()->FreeSome()) discarded_.pop_front();
  }
}

void Store::CompactSlice() {
  for (size_t cost = 0; cost < kCompactedBytesMax && arena_.CanCompact();) {
    cost += arena_.Compact() + kCostOfMovingABlock;
  }
}

// A hand goes round the slots, and round the segments of each, and takes whatever is at least as
// wasteful as the shard's average. There always is such a thing, and nothing has to be ranked.
void Store::CleanSlice() {
  const bool is_short = PoolIsShort();
  const size_t waste = usage_.dead_bytes + (is_short ? usage_.loose_bytes : 0);
  const WasteBar bar{static_cast<double>(waste) / static_cast<double>(usage_.log_bytes + 1),
                     is_short};
  for (size_t cost = 0, passed = 0; cost < kCleanedRecordsMax && passed < slots_.size(); ++cost) {
    cleaning_hand_ %= slots_.size();
    SlotStore& slot = *slots_[cleaning_hand_];
    if (bar.IsMetBy(slot.account_.Own())) {
      cost += slot.Clean(bar) + kCostOfCleaningASlot;
      if (slot.InCleaningPass()) continue;
    }
    ++cleaning_hand_;
    ++passed;
  }
}

}  // namespace gimbal
