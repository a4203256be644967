#include "store/index/index_build.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <functional>
#include <iterator>
#include <utility>

#include "store/index/slot_index.h"

namespace gimbal {
namespace {

constexpr size_t kEntriesPerStep = 2048;

// A pile is sorted by counting two bytes of its hashes, which leaves a few entries out of order,
// and then by insertion. Fewer entries, or crowded hashes, get an ordinary sort.
constexpr size_t kCountedEntriesMin = 64;
constexpr size_t kCountedEntriesMax = UINT16_MAX;

// Returns false, with the entries in some order, if that takes more steps than there are entries.
bool SortByInsertion(std::span<IndexEntry> entries) {
  size_t steps_left = entries.size();
  for (size_t next = 1; next < entries.size(); ++next) {
    for (size_t at = next; at > 0 && entries[at - 1].Hash() > entries[at].Hash(); --at) {
      if (steps_left-- == 0) return false;
      std::swap(entries[at - 1], entries[at]);
    }
  }
  return true;
}

// By the two bytes of their hashes that follow the `shared_bits`. It overwrites `scratch`.
void SortByCounting(std::span<const IndexEntry> from, int shared_bits, IndexEntry* scratch,
                    IndexEntry* to) {
  const auto high = [=](const IndexEntry& entry) { return entry.Hash() << shared_bits >> 24; };
  const auto low = [=](const IndexEntry& entry) {
    return entry.Hash() << shared_bits >> 16 & 0xFF;
  };
  std::array<uint16_t, 256> high_starts{};
  std::array<uint16_t, 256> low_starts{};
  for (const IndexEntry& entry : from) {
    ++high_starts[high(entry)];
    ++low_starts[low(entry)];
  }
  uint16_t high_sum = 0;
  uint16_t low_sum = 0;
  for (size_t byte = 0; byte < 256; ++byte) {
    high_sum += std::exchange(high_starts[byte], high_sum);
    low_sum += std::exchange(low_starts[byte], low_sum);
  }
  for (const IndexEntry& entry : from) scratch[low_starts[low(entry)]++] = entry;
  for (const IndexEntry& entry : std::span(scratch, from.size())) {
    to[high_starts[high(entry)]++] = entry;
  }
}

}  // namespace

void IndexBuild::Add(Batch batch) {
  for (const Batch::Segment& segment : batch.segments) size_ += segment.entries;
  if (!batch.segments.empty()) batches_.push_back(std::move(batch));
}

void IndexBuild::Add(uint32_t hash, Location location) {
  ++size_;
  singles_.emplace_back(hash, location);
}

bool IndexBuild::Step() {
  if (pile_sizes_.empty()) MakePiles();
  for (size_t cost = 0; cost < kEntriesPerStep;) {
    if (!batches_.empty() || !singles_.empty()) {
      cost += DealSome();
    } else if (tables_.size() < SlotIndex::TablesFor(size_)) {
      cost += DraftNextTable();
    } else {
      piles_.reset();
      is_done_.store(true, std::memory_order_release);
      return false;
    }
  }
  return true;
}

void IndexBuild::MakePiles() {
  const size_t piles = std::bit_ceil(SlotIndex::TablesFor(size_));
  pile_bits_ = std::countr_zero(piles);
  // Random hashes hardly ever overfill one.
  const size_t mean = size_ / piles;
  pile_capacity_ = mean + mean / 4;
  pile_sizes_.resize(piles);
  piles_ = std::make_unique_for_overwrite<char[]>(piles * pile_capacity_ * sizeof(IndexEntry));
}

size_t IndexBuild::DealSome() {
  if (batches_.empty()) {
    const Location at = singles_.front().Where();
    const BulkRun::Entry entry{singles_.front().Hash(), at.offset};
    Deal({&entry, 1}, at.segment);
    singles_.pop_front();
    return 1;
  }
  Batch& batch = batches_.front();
  const auto [number, first_entry, entries] = batch.segments.back();
  Deal(std::span(batch.entries).subspan(first_entry, entries), number);
  batch.segments.pop_back();
  if (batch.segments.empty()) batches_.pop_front();
  return entries;
}

void IndexBuild::Deal(std::span<const BulkRun::Entry> entries, uint32_t segment) {
  // A store through `cells` might change any member, as far as the compiler knows, so use copies.
  IndexEntry* const cells = Pile(0).data();
  uint32_t* const sizes = pile_sizes_.data();
  const size_t capacity = pile_capacity_;
  const int shift = 32 - pile_bits_;
  for (const auto [hash, offset] : entries) {
    const size_t pile = uint64_t{hash} >> shift;
    if (sizes[pile] < capacity) [[likely]] {
      IndexEntry* const cell = cells + pile * capacity + sizes[pile]++;
      // There are too many piles for the processor to see that each is written in order.
      PrefetchToWrite(reinterpret_cast<const char*>(cell) + kCacheLineBytes, 1);
      std::construct_at(cell, hash, Location{segment, offset});
    } else {
      leftovers_.push_back({hash, {segment, offset}});
    }
  }
}

std::span<IndexEntry> IndexBuild::Pile(size_t number) const {
  auto* cells = reinterpret_cast<IndexEntry*>(piles_.get());
  return {cells + number * pile_capacity_, pile_sizes_[number]};
}

size_t IndexBuild::DraftNextTable() {
  const int depth = SlotIndex::DepthOf(tables_.size(), SlotIndex::TablesFor(size_));
  const size_t first = uint64_t{SlotIndex::FirstHashOf(tables_.size())} >> (32 - pile_bits_);
  sorted_.clear();
  Sort(Pile(first));
  if (depth < pile_bits_) Sort(Pile(first + 1));
  const size_t cost = 1 + sorted_.size();
  const auto are_twins = [](const IndexEntry& a, const IndexEntry& b) {
    return a.Hash() == b.Hash();
  };
  for (auto twin = sorted_.begin();
       (twin = std::adjacent_find(twin, sorted_.end(), are_twins)) != sorted_.end(); ++twin) {
    leftovers_.push_back(*twin);
    std::memset(static_cast<void*>(&*twin), IndexEntry::kEmpty, sizeof(IndexEntry));
  }
  if (tables_.emplace_back(IndexTable::DraftOf(depth, sorted_)).size == 0) {
    std::ranges::copy_if(sorted_, std::back_inserter(leftovers_),
                         std::not_fn(&IndexEntry::IsEmpty));
  }
  return cost;
}

void IndexBuild::Sort(std::span<IndexEntry> pile) {
  sorted_.insert(sorted_.end(), pile.begin(), pile.end());
  const std::span out = std::span(sorted_).last(pile.size());
  if (pile.size() >= kCountedEntriesMin) {
    CHECK(pile.size() <= kCountedEntriesMax);
    SortByCounting(out, pile_bits_, pile.data(), out.data());
    if (SortByInsertion(out)) return;
  }
  std::ranges::sort(out, {}, &IndexEntry::Hash);
}

}  // namespace gimbal
