#include "store/store.h"

#include <algorithm>
#include <utility>

namespace gimbal {
namespace {

// Waste that is left alone while memory is plentiful. Winning back one byte costs about the inverse
// of this in copying. See journal/the-cleaner.md.
constexpr double kDeadShareMax = 1.0 / 16;
// It falls to this as the second half of the pool is used up.
constexpr double kDeadShareMin = 1.0 / 64;
constexpr double kAmpleRoomShare = 0.5;
constexpr double kHoleShareMax = 1.0 / 48;

// In about two ticks of the shard.
constexpr size_t kFastDonorsBytesMin = 2 * kMiB;
constexpr size_t kRoomShareToKeepHoles = 4;

// As the pool fills, a shard tolerates waste only in proportion to the room that is left. So
// cleaning is as lazy as it can afford to be, and falls to the shards that have the waste.
constexpr double kCrowdedRoomShare = 1.0 / 16;
constexpr double kLendingRoomShare = 2 * kCrowdedRoomShare;
constexpr double kWastePerRoom = 3;
constexpr double kUrgentWastePerRoom = 8;
constexpr double kWasteShareMin = 1.0 / 256;
// Copies are granted their room as if there were no waste; see kFullnessToFinish.
constexpr double kWasteShareBesideCopies = 1.0 / 512;

// Cleaning takes a few segments' worth of room before it gives any back.
constexpr size_t kWorkingBytesMax = 4 * SlotLog::kSegmentBytesMax;
constexpr size_t kWorkingBudgetShare = 64;

// Waste that is never worth a slice, however small the arena.
constexpr size_t kNegligibleBytesMax = 128 * kKiB;
constexpr size_t kNegligibleBudgetShare = 2048;

// Beyond this, resident memory no longer follows the data, even if the pool has room.
constexpr double kBloatedShare = 1.0 / 3;
constexpr size_t kBloatedBytesMin = 4 * kMiB;
// As much again in descriptors.
constexpr size_t kBloatedDescriptorsMin = 65536;

// A bound that is rarely reached: on average a write needs a fraction of one.
constexpr size_t kSlicesPerWriteMax = 8;
// A few milliseconds. Millions of writes may have passed when a reservation takes the free room.
constexpr size_t kSlicesPerTurnMax = 128;

// What one slice may do.
constexpr size_t kFreedBlocksMax = 48;
constexpr size_t kCompactedBytesMax = 48 * kKiB;
constexpr size_t kCostOfMovingABlock = kKiB;
constexpr size_t kCleanedRecordsMax = 96;
constexpr size_t kCostOfCleaningASlot = 16;

}  // namespace

Store::Store(MemoryPool& pool, const KeptPages& kept)
    : pool_(pool),
      negligible_bytes_(std::min(pool.Budget() / kNegligibleBudgetShare, kNegligibleBytesMax)),
      arena_(pool, kept) {}

std::unique_ptr<SlotStore> Store::Create(Slot of) {
  std::unique_ptr<SlotStore> slot = CreateUnlisted(of);
  Enlist(*slot);
  return slot;
}

std::unique_ptr<SlotStore> Store::CreateUnlisted(Slot of) {
  return std::unique_ptr<SlotStore>(
      new SlotStore(*this, Account(pool_, arena_, unlisted_usage_, of), arena_.LatchOf(of)));
}

void Store::Enlist(SlotStore& slot) {
  slot.account_.TransferTo(usage_);
  slot.place_ = static_cast<uint32_t>(slots_.size());
  slots_.push_back(&slot);
}

void Store::Discard(std::unique_ptr<SlotStore> slot) {
  if (slot == nullptr || slot->MemoryBytes() == 0) return;
  Forget(*slot);
  discarded_.push_back(std::move(slot));
  compacting_after_discard_ = true;
}

void Store::Forget(SlotStore& slot) {
  snapshots_.EndAllOf(slot);
  if (const std::optional<uint32_t> place = slot.place_) {
    slots_.back()->place_ = place;
    slots_[*place] = slots_.back();
    slots_.pop_back();
  }
  slot.store_ = nullptr;
  slot.account_.TransferTo(discarded_usage_);
}

size_t Store::DiscardedBytesLeft() const {
  if (!compacting_after_discard_) return 0;
  return discarded_usage_.held_bytes + Excess(arena_.HoleBytes(), kHoleShareMax);
}

void Store::PublishGarbage() {
  lately_pinned_bytes_ /= 2;
  const size_t garbage = usage_.GarbageBytes() + arena_.HoleBytes() + discarded_usage_.held_bytes;
  pool_.garbage_ += garbage - std::exchange(garbage_published_, garbage);
}

bool Store::Warm(size_t bytes, size_t bytes_to_come) {
  return arena_.Warm(bytes, bytes_to_come - std::min(bytes_to_come, arena_.HoleBytes()));
}

bool Store::CanShare() const { return !IsCrowded(kWastePerRoom); }

Pin Store::PinRecords(std::span<const GatherList> lists) {
  const Pin pin = arena_.MakePin();
  for (const GatherList& list : lists) {
    if (list.account_ != nullptr) list.account_->PinWith(pin);
    lately_pinned_bytes_ += list.Bytes();
  }
  return pin;
}

bool Store::Lend(BulkRun& run) {
  // The filler asks for room for the run when it merges it, by when the loan has taken as much.
  const auto kept = static_cast<size_t>(kLendingRoomShare * static_cast<double>(pool_.Budget()));
  if (pool_.RoomForCopies() < run.Bytes() + std::max(kept, run.Bytes())) return false;
  if (!CanShare()) return false;
  for (BulkRun::Piece& piece : run.pieces()) {
    const size_t bytes = piece.bytes.size();
    if (piece.IsWorthASegment()) piece.block = arena_.Allocate(bytes, bytes);
  }
  ++loans_;
  return true;
}

void Store::EndLoan(BulkRun& run) {
  for (BulkRun::Piece& piece : run.pieces()) {
    if (piece.block) arena_.Free(piece.block);
  }
  --loans_;
}

bool Store::HasWork() const { return NextChore() != Chore::kNone; }

bool Store::HasUrgentWork() const {
  const size_t waste = usage_.dead_bytes + (compacting_after_discard_ ? 0 : arena_.HoleBytes());
  const bool bloated = Excess(waste, kBloatedShare) > kBloatedBytesMin ||
                       usage_.excess_descriptors > kBloatedDescriptorsMin;
  return (bloated || IsCrowded(kUrgentWastePerRoom)) && HasWork();
}

void Store::WorkUrgently() {
  size_t slices = std::min(std::exchange(writes_, 0) * kSlicesPerWriteMax, kSlicesPerTurnMax);
  if (!HasUrgentWork()) return;
  do {
    Work();
  } while (slices-- > 0 && IsCrowded(kUrgentWastePerRoom));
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
    case Chore::kPack:
      PackSlice();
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
  if (!discarded_.empty() || arena_.CanFreeDeferred()) return Chore::kFree;
  const size_t holes = CanCompact() ? arena_.HoleBytes() : 0;
  if (Excess(holes, kHoleShareMax) > 0 && !IsAboutToFreeMore()) return Chore::kCompact;
  if (usage_.excess_descriptors > 0) return Chore::kPack;
  if (IsCrowded(kWastePerRoom)) {
    const size_t in_logs = usage_.dead_bytes + usage_.loose_bytes;
    if (holes > in_logs / 2) return Chore::kCompact;
    return in_logs > 0 ? Chore::kClean : Chore::kNone;
  }
  return Excess(usage_.dead_bytes, DeadShareTolerated()) > 0 ? Chore::kClean : Chore::kNone;
}

// A shard that gives data away fast frees it wave by wave. Compacting in between would mostly move
// the slots that go next, and would copy as much again as the move itself.
bool Store::IsAboutToFreeMore() const {
  return compacting_after_discard_ && lately_pinned_bytes_ > kFastDonorsBytesMin &&
         pool_.Room() > pool_.Budget() / kRoomShareToKeepHoles;
}

double Store::DeadShareTolerated() const {
  const double room = static_cast<double>(pool_.Room()) / static_cast<double>(pool_.Budget());
  return std::clamp(kDeadShareMax * room / kAmpleRoomShare, kDeadShareMin, kDeadShareMax);
}

bool Store::IsCrowded(double waste_per_room) const {
  const size_t room_bytes = pool_.Room();
  const size_t working_bytes = std::min(kWorkingBytesMax, pool_.Budget() / kWorkingBudgetShare);
  const size_t spare = room_bytes - std::min(room_bytes, working_bytes);
  const double room = static_cast<double>(spare) / static_cast<double>(pool_.Budget());
  const double least = pool_.Incoming() > 0 ? kWasteShareBesideCopies : kWasteShareMin;
  const double tolerated = std::max(least, room * waste_per_room);
  const size_t waste =
      usage_.dead_bytes + usage_.loose_bytes + arena_.HoleBytes() + discarded_usage_.held_bytes;
  return room < kCrowdedRoomShare && Excess(waste, tolerated) > 0;
}

size_t Store::Excess(size_t bytes, double share) const {
  const auto tolerated = static_cast<size_t>(static_cast<double>(arena_.Bytes()) * share);
  return bytes - std::min(bytes, std::max(tolerated, negligible_bytes_));
}

void Store::FreeSlice() {
  size_t blocks = 0;
  for (; blocks < kFreedBlocksMax && arena_.CanFreeDeferred(); ++blocks) arena_.FreeDeferred();
  for (; blocks < kFreedBlocksMax && !discarded_.empty(); ++blocks) {
    if (!discarded_.front()->FreeSome()) discarded_.pop_front();
  }
}

void Store::CompactSlice() {
  for (size_t cost = 0; cost < kCompactedBytesMax && arena_.CanCompact();) {
    cost += arena_.Compact() + kCostOfMovingABlock;
  }
}

void Store::PackSlice() {
  for (size_t cost = 0; cost < kCleanedRecordsMax && usage_.excess_descriptors > 0; ++cost) {
    packing_hand_ %= slots_.size();
    SlotStore& slot = *slots_[packing_hand_];
    if (slot.log_.NeedsPacking()) {
      cost += slot.Pack() + kCostOfCleaningASlot;
    } else {
      ++packing_hand_;
    }
  }
}

// A hand goes round the slots, and round the segments of each, and takes whatever is at least as
// wasteful as the shard's average. There always is such a thing, and nothing has to be ranked.
void Store::CleanSlice() {
  const bool crowded = IsCrowded(kWastePerRoom);
  const size_t waste = usage_.dead_bytes + (crowded ? usage_.loose_bytes : 0);
  const WasteBar bar{static_cast<double>(waste) / static_cast<double>(usage_.log_bytes + 1),
                     crowded};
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
