#include "store/index/index_table.h"

#include <algorithm>
#include <cstring>

namespace gimbal {
namespace {

constexpr size_t kSmallStep = 3;

constexpr size_t kCellsPerSample = 16;
// A table that has just been built with random hashes almost never has this many in a row.
constexpr size_t kLongRun = IndexTable::kStepsMax / 4;

size_t CapacityFor(size_t size, size_t expected) {
  const size_t to_grow =
      size + kSmallStep <= IndexTable::kSmallEntries ? size + kSmallStep : size + size / 3;
  return std::max(to_grow, expected + expected / 5);
}

size_t CountIn(IndexTable::Entries entries) {
  return std::ranges::count_if(entries, [](const IndexEntry& entry) { return !entry.IsEmpty(); });
}

void Clear(IndexEntry* entries, size_t count) {
  std::memset(static_cast<void*>(entries), IndexEntry::kEmpty, count * sizeof(IndexEntry));
}

// It looks at whole stretches of kLongRun, so it finds any run that is twice as long.
bool HasLongRun(IndexTable::Entries cells) {
  for (size_t at = 0; at + kLongRun <= cells.size(); at += kLongRun) {
    if (std::ranges::none_of(cells.subspan(at, kLongRun), &IndexEntry::IsEmpty)) return true;
  }
  return false;
}

}  // namespace

IndexTable IndexTable::Build(Account& account, int depth, size_t expected, Entries low,
                             Entries high, Homes homes) {
  IndexTable table;
  table.depth_ = static_cast<uint8_t>(depth);
  table.size_ = static_cast<uint32_t>(CountIn(low) + CountIn(high));
  table.capacity_ = static_cast<uint32_t>(CapacityFor(table.size_, expected));
  table.sampled_ = homes == Homes::kSampled;
  const size_t samples = table.sampled_ ? table.capacity_ / kCellsPerSample : 0;
  const size_t bytes = (table.capacity_ + samples) * sizeof(IndexEntry);
  table.block_ = account.Allocate(bytes, bytes);
  if (table.sampled_) table.TakeSamples(low, high);
  table.LayOut(low, high, table.Data());
  if (table.sampled_ || !HasLongRun(table.All())) return table;
  table.Free(account);
  return Build(account, depth, expected, low, high, Homes::kSampled);
}

IndexTable::Draft IndexTable::DraftOf(int depth, Entries entries) {
  IndexTable shape;
  shape.depth_ = static_cast<uint8_t>(depth);
  shape.size_ = static_cast<uint32_t>(CountIn(entries));
  // No roomier than a table that was told how many to expect.
  shape.capacity_ = static_cast<uint32_t>(
      std::min(CapacityFor(shape.size_, 0), CapacityFor(0, shape.size_) + kSmallStep));
  Draft draft{std::vector<char>(shape.capacity_ * sizeof(IndexEntry)), shape.size_, shape.depth_};
  auto* cells = reinterpret_cast<IndexEntry*>(draft.cells.data());
  shape.LayOut(entries, {}, cells);
  if (shape.size_ == 0 || HasLongRun({cells, shape.capacity_})) return {.depth = shape.depth_};
  return draft;
}

IndexTable IndexTable::CopyOf(Account& account, const Draft& draft) {
  if (draft.size == 0) return Build(account, draft.depth, 0, {}, {}, Homes::kScaledUnlessCrowded);
  IndexTable table;
  table.depth_ = draft.depth;
  table.size_ = draft.size;
  table.capacity_ = static_cast<uint32_t>(draft.cells.size() / sizeof(IndexEntry));
  table.block_ = account.Allocate(draft.cells.size(), draft.cells.size());
  std::memcpy(table.block_.Data(), draft.cells.data(), draft.cells.size());
  return table;
}

IndexTable::Kept IndexTable::Describe(const Account& account) const {
  const size_t cells = capacity_ + (sampled_ ? Samples().size() : 0);
  return {account.arena().ExtentOf(block_, cells * sizeof(IndexEntry)), capacity_, size_, depth_,
          sampled_};
}

IndexTable IndexTable::Adopt(Account& account, const Kept& kept) {
  IndexTable table;
  if (kept.extent.offset != 0) table.block_ = account.Claim(kept.extent);
  table.capacity_ = kept.capacity;
  table.size_ = kept.size;
  table.depth_ = kept.depth;
  table.sampled_ = kept.sampled;
  return table;
}

void IndexTable::LayOut(Entries low, Entries high, IndexEntry* cells) const {
  Clear(cells, capacity_);
  size_t next = 0;
  size_t latest = capacity_ - size_;  // Leaves room for those still to come.
  for (const Entries entries : {low, high}) {
    for (const IndexEntry& entry : entries) {
      if (entry.IsEmpty()) continue;
      next = std::min(std::max(next, HomeOf(entry.Hash())), latest++);
      cells[next++] = entry;
    }
  }
}

IndexTable::Entries IndexTable::Samples() const {
  return {Data() + capacity_, capacity_ / kCellsPerSample};
}

// At even steps through the entries, so that as many have their home at each sample's cell.
void IndexTable::TakeSamples(Entries low, Entries high) {
  const Entries samples = Samples();
  size_t taken = 0;
  size_t passed = 0;
  for (const Entries entries : {low, high}) {
    for (const IndexEntry entry : entries) {
      if (entry.IsEmpty()) continue;
      ++passed;
      while (taken * size_ < passed * samples.size()) samples[taken++] = entry;
    }
  }
}

size_t IndexTable::SampledHomeOf(uint32_t hash) const {
  const Entries later = Samples().subspan(1);
  return kCellsPerSample *
         (std::ranges::upper_bound(later, hash, {}, &IndexEntry::Hash) - later.begin());
}

bool IndexTable::IsSparse() const { return size_ + kSmallStep < capacity_ / 2; }

bool IndexTable::IsRoomy() const { return capacity_ > CapacityFor(size_, 0); }

size_t IndexTable::Append(std::span<const BulkRun::Entry> entries, uint32_t segment) {
  // A store through `data` might change any member, as far as the compiler knows, so use copies.
  IndexEntry* const data = Data();
  const size_t capacity = capacity_;
  const int depth = depth_;
  const bool sampled = sampled_;
  const uint64_t first_hash = entries.front().hash;
  size_t next = after_latest_;
  size_t count = 0;
  for (const auto [hash, offset] : entries.first(std::min(entries.size(), SizeMax() - size_))) {
    const size_t home = sampled ? SampledHomeOf(hash) : ScaledHome(hash, depth, capacity);
    const size_t at = std::max(home, next);
    const bool is_ours = (hash ^ first_hash) >> (32 - depth) == 0;
    if (!is_ours || at == 0 || at >= capacity || at > home + kStepsMax || !data[at].IsEmpty())
      break;
    // Without a branch between them, which could not be predicted.
    if (static_cast<int>(at != home) + static_cast<int>(data[at - 1].Hash() >= hash) == 2) break;
    std::construct_at(data + at, hash, Location{segment, offset});
    next = at + 1;
    ++count;
  }
  size_ += static_cast<uint32_t>(count);
  after_latest_ = static_cast<uint32_t>(next);
  return count;
}

IndexEntry* IndexTable::MakeGapBefore(IndexEntry* at, size_t& shifted) {
  IndexEntry* end = Data() + capacity_;
  IndexEntry* gap = at;
  while (gap != end && !gap->IsEmpty()) ++gap;
  shifted = gap - at;
  if (gap != end) {
    std::move_backward(at, gap, gap + 1);
    return at;
  }
  for (gap = at - 1; !gap->IsEmpty();) --gap;
  shifted += at - gap;
  return std::move(gap + 1, at, gap);
}

void IndexTable::Erase(IndexEntry* entry) {
  const Entries all = All();
  auto gap = static_cast<size_t>(entry - all.data());
  while (gap + 1 < all.size() && !all[gap + 1].IsEmpty() && HomeOf(all[gap + 1].Hash()) <= gap) {
    all[gap] = all[gap + 1];
    ++gap;
  }
  while (gap > 0 && !all[gap - 1].IsEmpty() && HomeOf(all[gap - 1].Hash()) >= gap) {
    all[gap] = all[gap - 1];
    --gap;
  }
  Clear(&all[gap], 1);
  --size_;
}

}  // namespace gimbal
