// How a store passes to the next process, with its segments and tables left where they lie.

#include <utility>
#include <vector>

#include "store/store.h"

namespace gimbal {

KeptSlot SlotStore::Describe(Slot slot) {
  KeptSlot kept{.slot = slot,
                .log = log_.Describe(),
                .index = index_.Describe(),
                .records = RecordCount(),
                .expiring_records = expiring_records_,
                .key_value_bytes = key_value_bytes_};
  for (auto id = review_list_.FirstFrom({}); id; id = review_list_.FirstAfter(*id)) {
    kept.to_review.append(id->data(), id->size());
  }
  return kept;
}

void SlotStore::Adopt(const KeptSlot& kept) {
  log_.Adopt(kept.log);
  if (kept.index.HasThisLayout()) index_.Adopt(kept.index);
  account_.Add(&Footprint::records, kept.records);
  expiring_records_ = kept.expiring_records;
  key_value_bytes_ = kept.key_value_bytes;
  for (size_t at = 0; at + sizeof(CollectionId) <= kept.to_review.size();) {
    CollectionId id{};
    at += kept.to_review.copy(id.data(), id.size(), at);
    review_list_.Add(id);
  }
}

bool SlotStore::HashesAsItsIndexDid() const {
  bool agrees = true;
  index_.Scan(0, 1, [&](const IndexEntry& entry) {
    agrees &= IndexHashOf(log_.Read(entry.Where()).key) == entry.Hash();
  });
  return agrees;
}

// A record that bears no dead mark is its key's only one, so no keys need be compared.
void SlotStore::RebuildIndex(const KeptSlot& kept) {
  index_.Clear();
  for (size_t calls = SlotIndex::TablesFor(kept.index.size); calls > 0; --calls) {
    index_.Expect(kept.index.size);
  }
  absl::InlinedVector<std::pair<uint32_t, Location>, SlotLog::kSegmentRecordsMax> entries;
  for (const SlotLog::KeptSegment& segment : kept.log.segments) {
    entries.clear();
    log_.ForEachAlive(segment.number, [&](const Record& record, Location at) {
      index_.Prefetch(entries.emplace_back(IndexHashOf(record.key), at).first);
    });
    for (const auto& [hash, at] : entries) index_.Insert(hash, at);
  }
  index_.Trim();
}

KeptPages Store::Leave(std::string_view notes) { return arena_.Leave(notes); }

std::vector<std::unique_ptr<SlotStore>> Store::Adopt(std::span<const KeptSlot* const> kept) {
  size_t count = 0;
  for (const KeptSlot* slot : kept) count += slot->log.segments.size() + slot->index.tables.size();
  std::vector<Extent> extents;
  extents.reserve(count);
  for (const KeptSlot* slot : kept) {
    for (const auto& segment : slot->log.segments) extents.push_back(segment.extent);
    if (!slot->index.HasThisLayout()) continue;
    for (const auto* tables : {&slot->index.tables, &slot->index.pieces}) {
      for (const IndexTable::Kept& table : *tables) {
        if (table.extent.offset != 0) extents.push_back(table.extent);
      }
    }
  }
  std::vector<std::unique_ptr<SlotStore>> slots;
  if (!arena_.KeepOnly(std::move(extents))) return slots;
  for (const KeptSlot* slot : kept) slots.emplace_back(Create(slot->slot))->Adopt(*slot);
  // Only now does every block have its handle.
  for (size_t i = 0; i < kept.size(); ++i) {
    if (!kept[i]->index.HasThisLayout() || !slots[i]->HashesAsItsIndexDid()) {
      slots[i]->RebuildIndex(*kept[i]);
    }
  }
  return slots;
}

}  // namespace gimbal
