#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>

#include "base/prefetch.h"
#include "store/log/bulk_run.h"
#include "store/log/location.h"
#include "store/memory/account.h"

namespace gimbal {

// One key's hash and location, in nine bytes. An empty entry has every bit set, so it sorts after
// any other.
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

// A linear-probing table of the entries whose hashes share their top `depth` bits. The entries are
// kept sorted. Each lies at its home, which is its hash scaled to the capacity, or beside that with
// no gap between. So a table is resized, split or joined in one pass that never reads a record.
//
// The hash is secret, but SCAN shows it, so a client can pick keys whose hashes lie close together.
// A table with such keys takes its homes from a sorted sample of its own hashes, which is stored
// after the entries. The rest of the code needs only that a higher hash never has an earlier home.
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
  void Free(Account& account) { account.Free(block_); }

  int Depth() const { return depth_; }
  bool IsFull() const { return size_ >= SizeMax(); }
  bool IsSparse() const;
  // Whether the table is larger than it would be if it were built now.
  bool IsRoomy() const;

  // Returns every entry, including the empty ones.
  Entries All() const { return capacity_ == 0 ? Entries{} : Entries{Data(), capacity_}; }

  // Returns the suffix of All() that starts with the entries of this hash and has no lower hash.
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

  // The table must not be full, and `from` must be From(hash). Returns false if the insertion took
  // too many steps, in which case the table should be rebuilt with sampled homes. The entry is
  // passed as two values because an IndexEntry would go through memory, and reading it back would
  // wait for the record that was just stored.
  [[nodiscard]] bool Insert(Entries from, uint32_t hash, Location location) {
    const bool free = !from.empty() && from.front().IsEmpty();
    size_t shifted = 0;
    Put(free ? from.data() : MakeGapBefore(from.data(), shifted), hash, location);
    return size_ <= kStepsMax ||
           shifted + std::abs(from.data() - (Data() + HomeOf(hash))) <= kStepsMax;
  }

  // Inserts the first entries of a segment without searching, and returns how many. The first must
  // belong in this table. It goes on only while the next hash is certainly new, and belongs either
  // at its home or just after the latest insertion.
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
  bool HasLongRun() const;

  Block block_;
  uint32_t capacity_ = 0;
  uint32_t size_ = 0;
  uint32_t after_latest_ = 0;  // Only a hint.
  uint8_t depth_ = 0;
  bool sampled_ = false;
};

}  // namespace gimbal
