#include "store/memory/arena.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <mutex>
#include <numeric>

namespace gimbal {
namespace {

constexpr size_t kUnitBytes = sizeof(BlockHeader);

uint32_t UnitsFor(size_t bytes) {
  return static_cast<uint32_t>(1 + (bytes + kUnitBytes - 1) / kUnitBytes);
}

void Resize(BlockHeader* header, uint32_t units) {
  header->units = units;
  header->Next()->previous_units = units;
}

// Holes beyond 64 GiB stay side by side.
bool CanJoin(const BlockHeader* a, const BlockHeader* b) {
  return a->units <= std::numeric_limits<uint32_t>::max() - b->units;
}

// A radix sort: for a million blocks it takes a fifth of the time of std::sort.
void SortByOffset(std::vector<Extent>& extents) {
  constexpr int kDigitBits = 11;
  constexpr size_t kDigits = size_t{1} << kDigitBits;
  uint64_t bits = 0;
  for (const Extent& extent : extents) bits |= extent.offset;
  std::vector<Extent> sorted(extents.size());
  for (int shift = std::countr_zero(kUnitBytes); shift < 64 && bits >> shift != 0;
       shift += kDigitBits) {
    const auto digit = [shift](const Extent& extent) { return (extent.offset >> shift) % kDigits; };
    std::array<size_t, kDigits> places{};
    for (const Extent& extent : extents) ++places[digit(extent)];
    std::exclusive_scan(places.begin(), places.end(), places.begin(), size_t{0});
    for (const Extent& extent : extents) sorted[places[digit(extent)]++] = extent;
    extents.swap(sorted);
  }
}

}  // namespace

Arena::Arena(MemoryPool& pool, const KeptPages& kept)
    : pool_(pool),
      region_(pool.AddRegion(kept)),
      first_(reinterpret_cast<BlockHeader*>(region_.Base())),
      end_(first_),
      hand_(first_) {
  if (kept.pages == nullptr) pool_.SetTop(region_, TopFor(end_));
  *end_ = {};
}

Arena::~Arena() {
  if (!has_left_) pool_.SetTop(region_, 0);
}

KeptPages Arena::Leave(std::string_view notes) {
  const Block block = Allocate(notes.size(), notes.size());
  notes.copy(block.Data(), notes.size());
  has_left_ = true;
  KeptPages kept = region_.Leave();
  kept.notes_at = ExtentOf(block, 0).offset;
  kept.notes_bytes = notes.size();
  return kept;
}

Extent Arena::ExtentOf(const Block& block, size_t bytes) const {
  if (!block) return {};
  return {static_cast<uint64_t>(block.Data() - region_.Base()), static_cast<uint32_t>(bytes)};
}

// It reads none of the old headers, so their layout is free to change.
bool Arena::KeepOnly(std::vector<Extent> extents) {
  SortByOffset(extents);
  const size_t top = region_.Top();
  size_t free_from = 0;
  const bool fit = std::ranges::all_of(extents, [&](const Extent& extent) {
    const size_t end = extent.offset + RoundUp(extent.bytes, kUnitBytes);
    return extent.offset % kUnitBytes == 0 && extent.offset < top && end < top &&
           extent.offset >= std::exchange(free_from, end) + kUnitBytes;
  });
  if (!fit) extents.clear();
  for (size_t i = 0; i < extents.size(); ++i) {
    if (i + kHeadersAhead < extents.size()) PrefetchHeader(extents[i + kHeadersAhead]);
    const Extent& extent = extents[i];
    while (const size_t gap = HeaderOf(extent) - end_) {
      BlockHeader* hole = Append(std::min<size_t>(gap, std::numeric_limits<uint32_t>::max()));
      hole->owner = 0;
      holes_.Add(hole);
    }
    Append(UnitsFor(extent.bytes))->SetOwner(skipped_);
  }
  pool_.SetTop(region_, TopFor(end_));
  return fit;
}

Block Arena::Allocate(size_t least_bytes, size_t wanted_bytes) {
  const uint32_t units = UnitsFor(wanted_bytes);
  if (BlockHeader* hole = holes_.BestFit(units)) return Block(Carve(hole, units));
  BlockHeader* largest = holes_.Largest();
  if (largest != nullptr && largest->units >= UnitsFor(least_bytes)) {
    return Block(Carve(largest, std::min(units, largest->units)));
  }
  return Block(Grow(units));
}

void Arena::Shrink(Block& block, size_t bytes) { Trim(block.header_, UnitsFor(bytes)); }

void Arena::Free(Block& block) {
  BlockHeader* header = std::exchange(block.header_, nullptr);
  if (!has_left_) MakeHole(header);
}

void Arena::DeferFree(Block& block) { deferred_.push_back({pins_made_, std::move(block)}); }

void Arena::FreeDeferred() {
  Free(deferred_.front().block);
  deferred_.pop_front();
}

bool Arena::CanCompact() const {
  return (skipped_ ? !region_.Releasing() : HoleBytes() > 0) && !IsHeld(pins_made_);
}

size_t Arena::Compact() {
  if (skipped_) {
    if (!region_.Releasing()) Free(skipped_);
    return 0;
  }
  BlockHeader* last = end_->Previous();
  if (BlockHeader* hole = holes_.BestFit(last->units)) {
    const size_t bytes = last->Bytes();
    Move(*last, Carve(hole, last->units));
    MakeHole(last);
    return bytes;
  }
  return Slide();
}

// The two may overlap.
void Arena::Move(BlockHeader& from, BlockHeader* to) {
  const BlockHeader moved = from;
  const std::lock_guard lock(LatchOf(moved.slot));
  std::memmove(to + 1, &from + 1, moved.Bytes() - kUnitBytes);
  Resize(to, moved.units);
  to->slot = moved.slot;
  moved.Owner().Bind(to);
}

// The hand sweeps the whole arena from the bottom, pushing a hole that swallows those it meets.
// Starting anywhere else would, sooner or later, push small holes through parts that have none.
size_t Arena::Slide() {
  if (hand_ == end_) hand_ = first_;
  BlockHeader* hole = std::exchange(hand_, hand_->Next());
  if (!hole->IsHole() || hand_->IsHole()) return 0;
  const BlockHeader moved = *hand_;
  const uint32_t hole_units = hole->units;
  holes_.Remove(hole);
  Move(*hand_, hole);
  hand_ = hole->Next();
  Resize(hand_, hole_units);
  MakeHole(hand_);
  return moved.Bytes();
}

BlockHeader* Arena::Grow(uint32_t units) {
  while (const size_t unusable_until = pool_.SetTop(region_, TopFor(end_ + units))) {
    const auto skip = static_cast<uint32_t>(first_ + unusable_until / kUnitBytes + 1 - end_);
    pool_.SetTop(region_, TopFor(end_ + skip));
    // The pager gives back one range at a time, so it is done with any earlier one.
    Block earlier = std::move(skipped_);
    skipped_ = Block(Append(skip));
    if (earlier) Free(earlier);
  }
  return Append(units);
}

BlockHeader* Arena::Append(uint32_t units) {
  BlockHeader* header = std::exchange(end_, end_ + units);
  Resize(header, units);
  return header;
}

size_t Arena::TopFor(const BlockHeader* end) const {
  return static_cast<size_t>(end + 1 - first_) * kUnitBytes;
}

BlockHeader* Arena::Carve(BlockHeader* hole, uint32_t units) {
  holes_.Remove(hole);
  hole->SetOwner(skipped_);  // Any owner, so that the rest does not join it again.
  Trim(hole, units);
  return hole;
}

void Arena::Trim(BlockHeader* header, uint32_t units) {
  const uint32_t rest = header->units - units;
  if (rest == 0) return;
  Resize(header, units);
  Resize(header->Next(), rest);
  MakeHole(header->Next());
}

void Arena::MakeHole(BlockHeader* header) {
  BlockHeader* next = header->Next();
  if (next != end_ && next->IsHole() && CanJoin(header, next)) {
    holes_.Remove(next);
    Resize(header, header->units + next->units);
  }
  BlockHeader* previous = header->Previous();
  if (header != first_ && previous->IsHole() && CanJoin(previous, header)) {
    holes_.Remove(previous);
    Resize(previous, previous->units + header->units);
    header = previous;
  }
  if (header < hand_ && hand_ < header->Next()) hand_ = header;
  if (header->Next() != end_) {
    header->owner = 0;
    holes_.Add(header);
    return;
  }
  for (end_ = header; end_ != first_ && end_->Previous()->IsHole(); end_ = end_->Previous()) {
    holes_.Remove(end_->Previous());
  }
  hand_ = std::min(hand_, end_);
  pool_.SetTop(region_, TopFor(end_));
}

}  // namespace gimbal
