#include "store/index/slot_index.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

namespace gimbal {
namespace {

// For one call of Expect(), in entries moved.
constexpr size_t kSplittingCostMax = 8192;
constexpr size_t kCostOfATable = 32;
constexpr size_t kEntriesExpectedMin = 16;
constexpr size_t kCellsPerBatch = 128;

constexpr uint64_t kHashes = uint64_t{1} << 32;

// The table that table `number` was split from.
size_t ParentOf(size_t number) { return number - std::bit_floor(number); }

// The cells before the first entry with at least this hash, and the rest.
std::pair<IndexTable::Entries, IndexTable::Entries> PartAt(IndexTable::Entries all, uint32_t hash) {
  const auto middle = std::ranges::find_if(
      all, [&](const IndexEntry& entry) { return !entry.IsEmpty() && entry.Hash() >= hash; });
  return {{all.begin(), middle}, {middle, all.end()}};
}

}  // namespace

uint32_t SlotIndex::FirstHashOf(size_t table) {
  uint32_t hash = 0;
  for (int bit = 31; table != 0; table >>= 1, --bit) hash |= (table & 1) << bit;
  return hash;
}

SlotIndex::Kept SlotIndex::Describe() const {
  Kept kept{.layout = kLayout, .size = size_};
  for (size_t number = 0; number < tables_.Size(); ++number) {
    kept.tables.push_back(tables_[number].Describe(account_));
  }
  if (pieces_ == nullptr) return kept;
  for (const auto& [first_hash, piece] : *pieces_) {
    kept.pieces.emplace_back(piece.Describe(account_)).first_hash = first_hash;
  }
  return kept;
}

void SlotIndex::Adopt(const Kept& kept) {
  size_ = kept.size;
  for (const IndexTable::Kept& one : kept.tables) account_.arena().PrefetchHeader(one.extent);
  for (const IndexTable::Kept& one : kept.tables)
    tables_.Append() = IndexTable::Adopt(account_, one);
  if (!kept.pieces.empty()) pieces_ = std::make_unique<Pieces>();
  for (const IndexTable::Kept& one : kept.pieces) {
    pieces_->emplace(one.first_hash, IndexTable::Adopt(account_, one));
  }
}

void SlotIndex::Clear() {
  while (FreeSome()) continue;
  size_ = 0;
}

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
    IndexTable& table = TableWithRoomFor(entries.front().hash);
    // A table does not know where its pieces begin.
    if (pieces_ != nullptr) break;
    const size_t count = table.Append(entries, segment);
    if (count == 0) break;
    size_ += count;
    entries = entries.subspan(count);
  }
  return entries;
}

void SlotIndex::Erase(IndexEntry* entry) {
  const uint32_t hash = entry->Hash();
  IndexTable& table = HolderOf(hash);
  table.Erase(entry);
  --size_;
  expected_ = 0;
  if (const auto* piece = table.Size() == 0 ? PieceOf(hash) : nullptr) {
    DropPiece(piece->first);
    if (size_ == 0 && tables_.Size() == 1) FreeSome();
  } else if (size_ == 0 && tables_.Size() == 1) {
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
  for (uint64_t next = from; next < kHashes && size_ > 0;) {
    const IndexTable& table = HolderOf(static_cast<uint32_t>(next));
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
    next = EndOfHolder(static_cast<uint32_t>(next));
  }
  return std::nullopt;
}

bool SlotIndex::FreeSome() {
  if (pieces_ != nullptr) {
    DropPiece(pieces_->begin()->first);
    return true;
  }
  if (tables_.Size() == 0) return false;
  tables_.Back().Free(account_);
  tables_.PopBack();
  return true;
}

IndexTable SlotIndex::Build(int depth, IndexTable::Entries low, IndexTable::Entries high) {
  const bool may_be_piece = depth == 0 && pieces_ != nullptr;
  const size_t expected = may_be_piece ? 0 : std::min(expected_ >> depth, 2 * kTableEntriesMax);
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
  if (tables_.Size() == 0) {
    tables_.Append();
    return;
  }
  const uint32_t middle = FirstHashOf(tables_.Size());
  Pieces::value_type* piece = PieceOf(middle);
  IndexTable& upper = tables_.Append();
  const size_t parent = ParentOf(tables_.Size() - 1);
  IndexTable& lower = tables_[parent];
  const int depth = lower.Depth() + 1;
  const auto [low, high] = PartAt((piece != nullptr ? piece->second : lower).All(), middle);
  upper = Build(depth, high);
  Replace(lower, Build(depth, piece != nullptr ? lower.All() : low));
  if (piece != nullptr) {
    Replace(piece->second, Build(0, low));
    if (piece->second.Size() == 0) DropPiece(piece->first);
  }
  TakePieceBack(FirstHashOf(parent));
  TakePieceBack(middle);
}

void SlotIndex::JoinLast() {
  const uint32_t middle = FirstHashOf(tables_.Size() - 1);
  IndexTable& lower = tables_[ParentOf(tables_.Size() - 1)];
  IndexTable& upper = tables_.Back();
  const bool stays_apart =
      PieceOf(middle - 1) != nullptr || lower.Size() + upper.Size() > kCutAtEntries;
  if (stays_apart && upper.Size() > 0) {
    if (pieces_ == nullptr) pieces_ = std::make_unique<Pieces>();
    pieces_->emplace(middle, Build(0, upper.All()));
  }
  Replace(lower,
          Build(lower.Depth() - 1, lower.All(), stays_apart ? IndexTable::Entries{} : upper.All()));
  upper.Free(account_);
  tables_.PopBack();
}

SlotIndex::Pieces::value_type* SlotIndex::PieceOf(uint32_t hash) const {
  if (pieces_ == nullptr) return nullptr;
  auto piece = pieces_->upper_bound(hash);
  if (piece == pieces_->begin()) return nullptr;
  --piece;
  return TableOf(piece->first) == TableOf(hash) ? &*piece : nullptr;
}

uint64_t SlotIndex::EndOfHolder(uint32_t hash) const {
  const uint64_t end = (hash | ((kHashes >> tables_[TableOf(hash)].Depth()) - 1)) + 1;
  if (pieces_ == nullptr) return end;
  const auto next = pieces_->upper_bound(hash);
  return next == pieces_->end() ? end : std::min<uint64_t>(end, next->first);
}

void SlotIndex::CutInTwo(IndexTable& table) {
  const IndexTable::Entries all = table.All();
  auto entries = all | std::views::filter([](const IndexEntry& any) { return !any.IsEmpty(); });
  const uint32_t middle =
      std::ranges::next(entries.begin(), static_cast<ptrdiff_t>(table.Size() / 2))->Hash();
  // Entries with one hash must stay together.
  if (middle == entries.front().Hash()) return;
  if (pieces_ == nullptr) pieces_ = std::make_unique<Pieces>();
  const auto [low, high] = PartAt(all, middle);
  pieces_->emplace(middle, Build(0, high));
  Replace(table, Build(table.Depth(), low));
}

void SlotIndex::TakePieceBack(uint32_t first_hash) {
  if (pieces_ == nullptr) return;
  const auto piece = pieces_->lower_bound(first_hash);
  if (piece == pieces_->end() || TableOf(piece->first) != TableOf(first_hash)) return;
  IndexTable& table = tables_[TableOf(first_hash)];
  // With some room left, so that it is not cut again at once.
  if (table.Size() + piece->second.Size() > kCutAtEntries - kCutAtEntries / 8) return;
  Replace(table, Build(table.Depth(), table.All(), piece->second.All()));
  DropPiece(piece->first);
}

void SlotIndex::DropPiece(uint32_t first_hash) {
  pieces_->extract(first_hash).mapped().Free(account_);
  if (pieces_->empty()) pieces_.reset();
}

}  // namespace gimbal
