#include "transfer/file/piece.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <numeric>
#include <utility>

#include "base/prefetch.h"

namespace gimbal::transfer {
namespace {

// One call for all the pages is cheaper than a fault for each. An old kernel refuses it.
void ResizeAtOnce(size_t bytes, std::string& text) {
  text.reserve(bytes);
  const size_t in_the_page = reinterpret_cast<uintptr_t>(text.data()) % getpagesize();
  madvise(text.data() - in_the_page, in_the_page + bytes, MADV_POPULATE_WRITE);
  text.resize(bytes);
}

}  // namespace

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
  ResizeAtOnce(arrived_.size(), piece_.items);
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
