#include "transfer/file/piece.h"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <utility>

#include "base/prefetch.h"

namespace gimbal::transfer {

void PieceBuilder::Add(const Record& record) {
  if (!keeps_items_) return;
  AppendRecord(record, arrived_);
  EndItem(SlotOfKey(record.key.bytes));
  piece_.tally.Count(record);
}

Piece PieceBuilder::Finish() {
  // Each slot's entry is one place ahead: where it begins at first, and where it ends at last.
  std::vector<size_t>& offsets = piece_.offsets;
  offsets.assign(kSlotCount + 2, 0);
  size_t begin = 0;
  for (const End end : ends_) {
    offsets[end.slot + 2] += end.offset - begin;
    begin = end.offset;
  }
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  piece_.items.resize(arrived_.size());
  begin = 0;
  for (const End end : ends_) {
    size_t& at = offsets[end.slot + 1];
    std::memcpy(&piece_.items[at], &arrived_[begin], end.offset - begin);
    at += end.offset - begin;
    begin = end.offset;
  }
  return std::move(piece_);
}

void PieceBuilder::Begin(bool keeps_items) {
  keeps_items_ = keeps_items;
  arrived_.clear();
  ends_.clear();
  piece_ = {};
}

std::string_view SlotItems::Peek(std::span<const Piece> pieces, Slot slot) {
  // A piece has only a few items of each slot, so each is a jump in memory.
  constexpr size_t kAhead = 4;
  for (; piece_ < pieces.size(); ++piece_, taken_ = 0) {
    const std::string_view items = pieces[piece_].Of(slot);
    if (taken_ < items.size()) return items.substr(taken_);
    if (piece_ + 2 * kAhead < pieces.size())
      PrefetchLines(&pieces[piece_ + 2 * kAhead].offsets[slot], 1);
    if (piece_ + kAhead < pieces.size()) {
      const std::string_view later = pieces[piece_ + kAhead].Of(slot);
      PrefetchLines(later.data(), std::min<size_t>(later.size() / kCacheLineBytes + 2, 12));
    }
  }
  return {};
}

size_t BytesOf(std::span<const Piece> pieces, Slot slot) {
  size_t bytes = 0;
  for (const Piece& piece : pieces) bytes += piece.Of(slot).size();
  return bytes;
}

std::vector<Slot> SlotsIn(std::span<const Piece> pieces) {
  std::vector<Slot> slots;
  for (const Slot slot : kAllSlots.Each()) {
    const auto has_some = [slot](const Piece& piece) { return !piece.Of(slot).empty(); };
    if (std::ranges::any_of(pieces, has_some)) slots.push_back(slot);
  }
  return slots;
}

}  // namespace gimbal::transfer
