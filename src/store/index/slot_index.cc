#include "store/index/slot_index.h"

#include <algorithm>
#include <array>
#include <utility>

namespace gimbal {
namespace {

// For one call of Expect(), in entries moved.
constexpr size_t kSplittingCostMax = 8192;
constexpr size_t kCostOfATable = 32;
constexpr size_t kEntriesExpectedMin = 16;
constexpr size_t kCellsPerBatch = 128;

// The table that table `number` was split from.
size_t ParentOf(size_t number) { return number - std::bit_floor(number); }

}  // namespace

void SlotIndex::Expect(size_t entries) {
  // Each gets its full size later, when its first few entries have come.
  expected_ = 0;
  for (size_t cost = 0; cost < kSplittingCostMax; cost += kCostOfATable) {
    if (std::max<size_t>(tables_.Size(), 1) * kTableEntriesMax >= entries) break;
    if (tables_.Size() > 0) cost += tables_[ParentOf(tables_.Size())].All().size();
    AddTable();
  }
  expected_ = entries;
}

std::span<const BulkRun::Entry> SlotIndex::Append(std::span<const BulkRun::Entry> entries,
                                                  uint32_t segment) {
  while (!entries.empty()) {
    const size_t count = TableWithRoomFor(entries.front().hash).Append(entries, segment);
    if (count == 0) break;
    size_ += count;
    entries = entries.subspan(count);
  }
  return entries;
}

void SlotIndex::Erase(IndexEntry* entry) {
  IndexTable& table = tables_[TableOf(entry->Hash())];
  table.Erase(entry);
  --size_;
  expected_ = 0;
  if (size_ == 0 && tables_.Size() == 1) {
    FreeSome();
  } else if (table.IsSparse()) {
    Replace(table, Build(table.Depth(), table.All()));
  } else if (tables_.Size() > 1 && size_ < tables_.Size() * kTableEntriesMin) {
    JoinLast();
  }
}

void SlotIndex::ExpectToDouble() {
  if (size_ < expected_) return;
  const MemoryPool& pool = account_.Pool();
  if (pool.Room() > pool.Budget() / 4) expected_ = 2 * size_ + kEntriesExpectedMin;
}

void SlotIndex::Trim() {
  expected_ = 0;
  for (size_t number = 0; number < tables_.Size(); ++number) {
    IndexTable& table = tables_[number];
    if (table.IsRoomy()) Replace(table, Build(table.Depth(), table.All()));
  }
}

std::optional<uint32_t> SlotIndex::Scan(uint32_t from, size_t count,
                                        absl::FunctionRef<void(const IndexEntry&)> visit) const {
  size_t visited = 0;
  uint32_t last_hash = from;
  return ScanInBatches(from, [&](Batch batch) {
    size_t taken = 0;
    for (const IndexEntry* entry : batch) {
      if (visited++ >= count && entry->Hash() != last_hash) break;
      last_hash = entry->Hash();
      visit(*entry);
      ++taken;
    }
    return taken;
  });
}

std::optional<uint32_t> SlotIndex::ScanInBatches(uint32_t from,
                                                 absl::FunctionRef<size_t(Batch)> take) const {
  constexpr uint64_t kHashes = uint64_t{1} << 32;
  for (uint64_t next = from; next < kHashes && size_ > 0;) {
    const IndexTable& table = tables_[TableOf(static_cast<uint32_t>(next))];
    for (IndexTable::Entries rest = table.From(static_cast<uint32_t>(next)); !rest.empty();) {
      const IndexTable::Entries cells = rest.first(std::min(rest.size(), kCellsPerBatch));
      rest = rest.subspan(cells.size());
      PrefetchLines(rest.data(), sizeof(IndexEntry) * kCellsPerBatch / kCacheLineBytes);
      // No branch could predict which cells are empty, so they are sifted without one.
      std::array<const IndexEntry*, kCellsPerBatch> batch;  // NOLINT: written before it is read.
      size_t count = 0;
      for (const IndexEntry& cell : cells) {
        batch[count] = &cell;
        count += static_cast<size_t>(!cell.IsEmpty());
      }
      const size_t taken = take({batch.data(), count});
      if (taken < count) return batch[taken]->Hash();
    }
    next = (next | ((kHashes >> table.Depth()) - 1)) + 1;
  }
  return std::nullopt;
}

bool SlotIndex::FreeSome() {
  if (tables_.Size() == 0) return false;
  tables_.Back().Free(account_);
  tables_.PopBack();
  return true;
}

IndexTable SlotIndex::Build(int depth, IndexTable::Entries low, IndexTable::Entries high) {
  const size_t expected = std::min(expected_ >> depth, 2 * kTableEntriesMax);
  return IndexTable::Build(account_, depth, expected, low, high,
                           IndexTable::Homes::kScaledUnlessCrowded);
}

void SlotIndex::Spread(IndexTable& table) {
  Replace(table, IndexTable::Build(account_, table.Depth(), 0, table.All(), {},
                                   IndexTable::Homes::kSampled));
}

void SlotIndex::Replace(IndexTable& table, IndexTable with) {
  table.Free(account_);
  table = std::move(with);
}

void SlotIndex::AddTable() {
  IndexTable& upper = tables_.Append();
  if (tables_.Size() == 1) return;
  IndexTable& lower = tables_[ParentOf(tables_.Size() - 1)];
  const int depth = lower.Depth() + 1;
  const IndexTable::Entries all = lower.All();
  const auto middle = std::ranges::find_if(all, [&](const IndexEntry& entry) {
    return !entry.IsEmpty() && (entry.Hash() >> (32 - depth) & 1) != 0;
  });
  upper = Build(depth, {middle, all.end()});
  Replace(lower, Build(depth, {all.begin(), middle}));
}

void SlotIndex::JoinLast() {
  IndexTable& lower = tables_[ParentOf(tables_.Size() - 1)];
  Replace(lower, Build(lower.Depth() - 1, lower.All(), tables_.Back().All()));
  FreeSome();
}

}  // namespace gimbal
