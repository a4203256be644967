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

// A pile is sorted by counting so many bits of its hashes, which leaves a few entries in the
// fullest bucket, and then by insertion. Fewer entries, or fuller buckets, get an ordinary sort.
constexpr int kBucketBits = 11;
constexpr size_t kCountedEntriesMin = 128;
constexpr uint16_t kBucketEntriesMax = 16;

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
      std::construct_at(cells + pile * capacity + sizes[pile]++, hash, Location{segment, offset});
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
  for (auto twin = sorted_.begin();
       (twin = std::ranges::adjacent_find(twin, sorted_.end(), {}, &IndexEntry::Hash)) !=
       sorted_.end();
       ++twin) {
    leftovers_.push_back(*twin);
    std::memset(static_cast<void*>(&*twin), IndexEntry::kEmpty, sizeof(IndexEntry));
  }
  if (tables_.emplace_back(IndexTable::DraftOf(depth, sorted_)).size == 0) {
    std::ranges::copy_if(sorted_, std::back_inserter(leftovers_),
                         std::not_fn(&IndexEntry::IsEmpty));
  }
  return cost;
}

void IndexBuild::Sort(std::span<const IndexEntry> pile) {
  sorted_.insert(sorted_.end(), pile.begin(), pile.end());
  const std::span out = std::span(sorted_).last(pile.size());
  const auto bucket_of = [bits = pile_bits_](const IndexEntry& entry) {
    return entry.Hash() << bits >> (32 - kBucketBits);
  };
  if (pile.size() < kCountedEntriesMin) return void(std::ranges::sort(out, {}, &IndexEntry::Hash));
  std::array<uint16_t, size_t{1} << kBucketBits> starts{};
  for (const IndexEntry& entry : pile) ++starts[bucket_of(entry)];
  uint16_t fullest = 0;
  for (uint16_t sum = 0; uint16_t & start : starts) {
    fullest = std::max(fullest, start);
    sum += std::exchange(start, sum);
  }
  if (fullest > kBucketEntriesMax) return void(std::ranges::sort(out, {}, &IndexEntry::Hash));
  for (const IndexEntry& entry : pile) out[starts[bucket_of(entry)]++] = entry;
  for (size_t next = 1; next < out.size(); ++next) {
    for (size_t at = next; at > 0 && out[at - 1].Hash() > out[at].Hash(); --at) {
      std::swap(out[at - 1], out[at]);
    }
  }
}

}  // namespace gimbal
