#include "store/index/index_build.h"

#include <algorithm>
#include <array>
#include <span>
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
  piles_.resize(SlotIndex::TablesFor(size_));
  for (size_t cost = 0; cost < kEntriesPerStep;) {
    if (!batches_.empty() || !singles_.empty()) {
      cost += DealSome();
    } else if (tables_.size() < piles_.size()) {
      cost += DraftNextTable();
    } else {
      is_done_.store(true, std::memory_order_release);
      return false;
    }
  }
  return true;
}

size_t IndexBuild::DealSome() {
  if (batches_.empty()) {
    Deal(singles_.front().Hash(), singles_.front().Where());
    singles_.pop_front();
    return 1;
  }
  Batch& batch = batches_.front();
  const auto [number, first_entry, entries] = batch.segments.back();
  for (const auto [hash, offset] : std::span(batch.entries).subspan(first_entry, entries)) {
    Deal(hash, {number, offset});
  }
  batch.segments.pop_back();
  if (batch.segments.empty()) batches_.pop_front();
  return entries;
}

// An IndexEntry would be passed through memory, and reading that back stalls.
inline void IndexBuild::Deal(uint32_t hash, Location location) {
  const size_t table = SlotIndex::TableOf(hash, piles_.size());
  std::vector<IndexEntry>& pile = piles_[table];
  if (pile.empty()) {
    const size_t mean = size_ >> SlotIndex::DepthOf(table, piles_.size());
    pile.reserve(mean + mean / 8);
  }
  if (pile.size() < SlotIndex::kCutAtEntries) [[likely]] {
    pile.emplace_back(hash, location);
  } else {
    leftovers_.emplace_back(hash, location);
  }
}

size_t IndexBuild::DraftNextTable() {
  const int depth = SlotIndex::DepthOf(tables_.size(), piles_.size());
  std::vector<IndexEntry> pile = std::move(piles_[tables_.size()]);
  const size_t cost = 1 + pile.size();
  Sort(pile, depth);
  size_t kept = 0;
  for (const IndexEntry& entry : pile) {
    if (kept > 0 && pile[kept - 1].Hash() == entry.Hash()) [[unlikely]] {
      leftovers_.push_back(entry);
    } else {
      pile[kept++] = entry;
    }
  }
  const std::span distinct = std::span(pile).first(kept);
  if (tables_.emplace_back(IndexTable::DraftOf(depth, distinct)).size == 0) {
    leftovers_.insert(leftovers_.end(), distinct.begin(), distinct.end());
  }
  return cost;
}

void IndexBuild::Sort(std::vector<IndexEntry>& entries, int depth) {
  if (entries.size() < kCountedEntriesMin) {
    std::ranges::sort(entries, {}, &IndexEntry::Hash);
    return;
  }
  const auto bucket_of = [depth](const IndexEntry& entry) {
    return entry.Hash() << depth >> (32 - kBucketBits);
  };
  std::array<uint16_t, size_t{1} << kBucketBits> starts{};
  for (const IndexEntry& entry : entries) ++starts[bucket_of(entry)];
  if (std::ranges::max(starts) > kBucketEntriesMax) {
    std::ranges::sort(entries, {}, &IndexEntry::Hash);
    return;
  }
  for (uint16_t sum = 0; uint16_t & start : starts) sum += std::exchange(start, sum);
  sorted_.resize(entries.size(), entries.front());
  for (const IndexEntry& entry : entries) sorted_[starts[bucket_of(entry)]++] = entry;
  for (size_t next = 0; next < entries.size(); ++next) {
    size_t at = next;
    for (; at > 0 && entries[at - 1].Hash() > sorted_[next].Hash(); --at) {
      entries[at] = entries[at - 1];
    }
    entries[at] = sorted_[next];
  }
}

}  // namespace gimbal
