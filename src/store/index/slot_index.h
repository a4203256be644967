#pragma once

#include <absl/functional/function_ref.h>

#include <bit>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "store/index/index_table.h"
#include "store/memory/account.h"
#include "store/memory/paged_vector.h"

namespace gimbal {

// Maps the top 32 bits of a key's hash to locations. It is linear hashing whose buckets are whole
// tables: it grows and shrinks by one table of a few kilobytes at a time, whatever its size.
// See journal/the-index.md.
//
// A client can pick keys that all fall into one table. The end of a table that grows too large is
// cut off as a piece, which has the hashes from its first up to the next piece or table.
class SlotIndex {
 public:
  static size_t TablesFor(size_t entries) {
    return (entries + kTableEntriesMax - 1) / kTableEntriesMax;
  }
  static uint32_t FirstHashOf(size_t table);
  // How many bits that table's hashes share: one more if it has been split in this round.
  static int DepthOf(size_t table, size_t tables) {
    const size_t round = std::bit_floor(tables);
    return std::countr_zero(round) + (table < tables - round || table >= round ? 1 : 0);
  }

  // Raise it whenever a table's bytes, or the table that a hash belongs to, would differ. An index
  // that was kept in another layout is made anew from the segments.
  static constexpr uint32_t kLayout = 1;

  // See KeptSlot.
  struct Kept {
    uint32_t layout = 0;
    uint64_t size = 0;
    std::vector<IndexTable::Kept> tables;
    std::vector<IndexTable::Kept> pieces;
    GIMBAL_FIELDS(layout, size, tables, pieces)

    bool HasThisLayout() const { return layout == kLayout; }
  };

  explicit SlotIndex(Account& account) : account_(account) {}

  Kept Describe() const;
  // For an empty index.
  void Adopt(const Kept& kept);
  void Clear();

  // For an index that began empty: the next of an IndexBuild's tables. Until it has them all, it is
  // good only for FreeSome().
  void AdoptTable(const IndexTable::Draft& draft) {
    tables_.Append() = IndexTable::CopyOf(account_, draft);
    size_ += draft.size;
  }

  size_t Size() const { return size_; }

  // The first entry with this hash whose location `matches`, or null. It lasts until the next
  // Insert() or Erase().
  template <typename Matches>
  IndexEntry* Find(uint32_t hash, Matches matches) const {
    if (tables_.Size() == 0) return nullptr;
    return FindIn(HolderOf(hash).From(hash), hash, matches);
  }

  // The same, but inserts an entry where that would return null.
  template <typename Matches>
  IndexEntry* FindOrInsert(uint32_t hash, Location location, Matches matches) {
    IndexTable& table = TableWithRoomFor(hash);
    const IndexTable::Entries from = table.From(hash);
    if (IndexEntry* found = FindIn(from, hash, matches)) return found;
    if (!table.Insert(from, hash, location)) Spread(table);
    ++size_;
    return nullptr;
  }

  // Inserts the first entries of a segment, for as long as each is plainly new and goes just after
  // the one before. That is nearly always so if their hashes rise. Returns the rest.
  std::span<const BulkRun::Entry> Append(std::span<const BulkRun::Entry> entries, uint32_t segment);

  // First the table's descriptor, and later its entries.
  void PrefetchTable(uint32_t hash) const {
    if (tables_.Size() > 1) PrefetchObject(tables_[TableOf(hash)]);
  }
  void Prefetch(uint32_t hash) const {
    if (tables_.Size() != 0) HolderOf(hash).Prefetch(hash);
  }

  void Insert(uint32_t hash, Location location) {
    FindOrInsert(hash, location, [](Location) { return false; });
  }
  void Erase(IndexEntry* entry);

  // Makes the tables for so many while they are nearly empty, and so cheap to split; a slice's
  // worth each call.
  void Expect(size_t entries);
  // If it has outgrown what was expected, and memory is plentiful.
  void ExpectToDouble();
  // Gives back the room for entries that were expected and did not come.
  void Trim();

  // Visits about `count` entries in the order of their hashes, and never only some of those with
  // one hash. Returns the next hash, if there is one.
  std::optional<uint32_t> Scan(uint32_t from, size_t count,
                               absl::FunctionRef<void(const IndexEntry&)> visit) const;

  // Shows `take` the entries in that order, some at a time. It returns how many it took, and is
  // shown no more once it has left any. Returns the hash of the first that it left, if any.
  using Batch = std::span<const IndexEntry* const>;
  std::optional<uint32_t> ScanInBatches(uint32_t from, absl::FunctionRef<size_t(Batch)> take) const;

  // Frees one table, after which the index is good for nothing else. False if none is left.
  bool FreeSome();

 private:
  // On average. The next table to split holds twice this, and takes some 10 us to rebuild.
  static constexpr size_t kTableEntriesMax = 768;
  static constexpr size_t kTableEntriesMin = kTableEntriesMax / 4;
  // No table of random hashes comes near this.
  static constexpr size_t kCutAtEntries = 2048;

  // By their first hash. None is empty, and their depth is 0.
  using Pieces = std::map<uint32_t, IndexTable>;

  template <typename Matches>
  static IndexEntry* FindIn(IndexTable::Entries from, uint32_t hash, Matches matches) {
    for (IndexEntry& entry : from) {
      if (entry.Hash() != hash || entry.IsEmpty()) break;
      if (matches(entry.Where())) return &entry;
    }
    return nullptr;
  }

  IndexTable& TableWithRoomFor(uint32_t hash) {
    if (size_ >= tables_.Size() * kTableEntriesMax) AddTable();
    IndexTable* table = &HolderOf(hash);
    if (table->Size() >= kCutAtEntries) [[unlikely]] {
      CutInTwo(*table);
      table = &HolderOf(hash);
    }
    if (table->IsFull()) Replace(*table, Build(table->Depth(), table->All()));
    return *table;
  }

  // The table or the piece.
  const IndexTable& HolderOf(uint32_t hash) const {
    const Pieces::value_type* piece = pieces_ == nullptr ? nullptr : PieceOf(hash);
    return piece != nullptr ? piece->second : tables_[TableOf(hash)];
  }
  IndexTable& HolderOf(uint32_t hash) {
    Pieces::value_type* piece = pieces_ == nullptr ? nullptr : PieceOf(hash);
    return piece != nullptr ? piece->second : tables_[TableOf(hash)];
  }
  // Null if the hash belongs to the table itself.
  Pieces::value_type* PieceOf(uint32_t hash) const;
  // Where the next piece or table begins.
  uint64_t EndOfHolder(uint32_t hash) const;

  // Tables are numbered by the top bits of the hash read backwards, so that splitting one only
  // ever adds a table at the end.
  size_t TableOf(uint32_t hash) const {
    uint32_t reversed = __builtin_bswap32(hash);
    reversed = (reversed & 0x0F0F0F0F) << 4 | (reversed >> 4 & 0x0F0F0F0F);
    reversed = (reversed & 0x33333333) << 2 | (reversed >> 2 & 0x33333333);
    reversed = (reversed & 0x55555555) << 1 | (reversed >> 1 & 0x55555555);
    const size_t round = std::bit_floor(tables_.Size());
    const size_t table = reversed & (2 * round - 1);
    return table < tables_.Size() ? table : table - round;
  }

  IndexTable Build(int depth, IndexTable::Entries low, IndexTable::Entries high = {});
  void Spread(IndexTable& table);
  void Replace(IndexTable& table, IndexTable with);
  void AddTable();
  void JoinLast();
  void CutInTwo(IndexTable& table);
  // Gives the table that begins at `first_hash` its first piece back, if it has room for that.
  void TakePieceBack(uint32_t first_hash);
  void DropPiece(uint32_t first_hash);

  PagedVector<IndexTable> tables_;
  // Null while there are none.
  std::unique_ptr<Pieces> pieces_;
  Account& account_;
  size_t size_ = 0;
  size_t expected_ = 0;
};

}  // namespace gimbal
