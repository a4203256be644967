#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>
#include <vector>

#include "base/fields.h"
#include "base/prefetch.h"
#include "store/log/bulk_run.h"
#include "store/log/location.h"
#include "store/memory/account.h"

namespace gimbal {

// Nine bytes. An empty entry has every bit set, so it sorts after any other.
class __attribute__((packed)) IndexEntry {
 public:
  IndexEntry(uint32_t hash, Location location) : hash_(hash) { MoveTo(location); }

  bool IsEmpty() const { return segment_high_ == kEmpty; }
  uint32_t Hash() const { return hash_; }

  Location Where() const {
    return {uint32_t{segment_high_} << kLowBits | rest_ >> Location::kOffsetBits,
            rest_ & ((1U << Location::kOffsetBits) - 1)};
  }
  void MoveTo(Location location) {
    rest_ = location.segment << Location::kOffsetBits | location.offset;
    segment_high_ = static_cast<uint8_t>(location.segment >> kLowBits);
  }

  static constexpr uint8_t kEmpty = 0xFF;

 private:
  static constexpr int kLowBits = 32 - Location::kOffsetBits;
  static_assert(Location::kSegmentsMax >> kLowBits == kEmpty);

  uint32_t hash_;
  uint32_t rest_;
  uint8_t segment_high_;
};

// The entries whose hashes share their top `depth` bits, by linear probing, kept sorted. Each lies
// at the home that its hash scales to, or beside it with no gap between. Being sorted, a table is
// resized, split or joined in one pass that never reads a record.
//
// The hash is secret, but SCAN shows it, so a client can pick keys whose hashes lie close together.
// Such a table takes its homes from a sorted sample of its own hashes, which follows the entries in
// its block. All that the rest of the code needs is that a higher hash never has an earlier home.
class IndexTable {
 public:
  using Entries = std::span<IndexEntry>;

  // A table of a few cache lines is quick to search even when full. A larger one is kept between
  // three quarters and seven eighths full.
  static constexpr size_t kSmallEntries = 48;

  // An insertion that passes or shifts more entries than this shows that the hashes are crowded.
  static constexpr size_t kStepsMax = 1024;

  // A table of the entries in `low` and then `high`, with room for `expected` if that is more.
  enum class Homes : uint8_t { kScaledUnlessCrowded, kSampled };
  static IndexTable Build(Account& account, int depth, size_t expected, Entries low, Entries high,
                          Homes homes);

  // A table on the heap, which any thread can make.
  struct Draft {
    std::vector<char> cells;
    uint32_t size = 0;
    uint8_t depth = 0;
  };
  // Of sorted entries, among which empty ones may lie. It is empty if their hashes are crowded.
  static Draft DraftOf(int depth, Entries entries);
  static IndexTable CopyOf(Account& account, const Draft& draft);

  // See KeptSlot.
  struct Kept {
    Extent extent;
    uint32_t capacity = 0;
    uint32_t size = 0;
    uint8_t depth = 0;
    bool sampled = false;
    // Of a piece.
    uint32_t first_hash = 0;
    GIMBAL_FIXED_FIELDS(extent, capacity, size, depth, sampled, first_hash)
  };
  Kept Describe(const Account& account) const;
  static IndexTable Adopt(Account& account, const Kept& kept);

  void Free(Account& account) { account.Free(block_); }

  int Depth() const { return depth_; }
  size_t Size() const { return size_; }
  bool IsFull() const { return size_ >= SizeMax(); }
  bool IsSparse() const;
  // Larger than if it were built now.
  bool IsRoomy() const;

  // Empty entries included.
  Entries All() const { return capacity_ == 0 ? Entries{} : Entries{Data(), capacity_}; }

  // The end of All(): it starts with the entries that have this hash, and holds none below it.
  Entries From(uint32_t hash) const {
    const Entries all = All();
    size_t at = HomeOf(hash);
    while (at > 0 && all[at - 1].Hash() >= hash && !all[at - 1].IsEmpty()) --at;
    while (at < all.size() && all[at].Hash() < hash) ++at;
    return all.subspan(at);
  }

  void Prefetch(uint32_t hash) const {
    if (capacity_ != 0) PrefetchLines(Data() + HomeOf(hash) - 1, 2);
  }

  // It must not be full, and `from` is From(hash). An IndexEntry would be passed through memory,
  // and reading that back waits for the record that was just stored.
  // Returns false if it took too many steps, and the table should be rebuilt with sampled homes.
  [[nodiscard]] bool Insert(Entries from, uint32_t hash, Location location) {
    const bool free = !from.empty() && from.front().IsEmpty();
    size_t shifted = 0;
    Put(free ? from.data() : MakeGapBefore(from.data(), shifted), hash, location);
    return size_ <= kStepsMax ||
           shifted + std::abs(from.data() - (Data() + HomeOf(hash))) <= kStepsMax;
  }

  // Inserts the first entries of a segment with no search, and returns how many. The first must
  // belong in this table. It stops unless it is plain that no entry has the next one's hash, and
  // where that goes: at its home, or just after the latest insertion.
  size_t Append(std::span<const BulkRun::Entry> entries, uint32_t segment);

  void Erase(IndexEntry* entry);

 private:
  size_t SizeMax() const {
    return capacity_ <= kSmallEntries ? capacity_ : capacity_ - capacity_ / 8;
  }
  IndexEntry* Data() const { return reinterpret_cast<IndexEntry*>(block_.Data()); }
  void Put(IndexEntry* at, uint32_t hash, Location location) {
    after_latest_ = static_cast<uint32_t>(at + 1 - Data());
    ++size_;
    std::construct_at(at, hash, location);
  }
  IndexEntry* MakeGapBefore(IndexEntry* at, size_t& shifted);
  size_t HomeOf(uint32_t hash) const {
    if (sampled_) [[unlikely]]
      return SampledHomeOf(hash);
    return ScaledHome(hash, depth_, capacity_);
  }
  static size_t ScaledHome(uint32_t hash, int depth, size_t capacity) {
    return uint64_t{hash << depth} * capacity >> 32;
  }
  size_t SampledHomeOf(uint32_t hash) const;
  Entries Samples() const;
  void TakeSamples(Entries low, Entries high);
  // Puts the entries, `size_` of them, into `capacity_` cells.
  void LayOut(Entries low, Entries high, IndexEntry* cells) const;

  Block block_;
  uint32_t capacity_ = 0;
  uint32_t size_ = 0;
  uint32_t after_latest_ = 0;  // Only a hint.
  uint8_t depth_ = 0;
  bool sampled_ = false;
};

}  // namespace gimbal
