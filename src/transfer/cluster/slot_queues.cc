#include "transfer/cluster/slot_queues.h"

#include <sys/mman.h>

#include "base/prefetch.h"

namespace gimbal::transfer {

SlotQueues::SlotQueues(size_t expected_bytes) {
  constexpr size_t kHugePage = size_t{2} << 20;
  log_.reserve(expected_bytes + 8 * kHugePage);
  const size_t skipped = kHugePage - reinterpret_cast<uintptr_t>(log_.data()) % kHugePage;
  madvise(log_.data() + skipped, expected_bytes, MADV_HUGEPAGE);
}

size_t SlotQueues::Push(Slot slot, std::string_view bytes) {
  arrived_.push_back({log_.size(), bytes.size(), slot});
  log_ += bytes;
  bytes_in_memory_ += bytes.size();
  ++counts_[slot].pieces;
  return counts_[slot].bytes += bytes.size();
}

void SlotQueues::Sort() {
  if (arrived_.empty()) return;
  uint32_t before = 0;
  for (Count& count : counts_) count.end = std::exchange(before, before + count.pieces);
  by_slot_.resize(before);
  for (const Piece& piece : arrived_) by_slot_[counts_[piece.slot].end++] = piece;
  arrived_.clear();
}

void SlotQueues::CopyFromMemory(Slot slot, std::string& out) const {
  constexpr size_t kAhead = 8;
  const Count count = counts_[slot];
  out.reserve(out.size() + count.bytes);
  for (size_t i = count.end - count.pieces; i < count.end; ++i) {
    if (i + kAhead < by_slot_.size()) PrefetchLines(log_.data() + by_slot_[i + kAhead].offset, 3);
    out.append(log_.data() + by_slot_[i].offset, by_slot_[i].bytes);
  }
}

void SlotQueues::Gather(Slot slot, std::string& out) {
  CopyFromMemory(slot, out);
  bytes_in_memory_ -= std::exchange(counts_[slot], {}).bytes;
  if (bytes_in_memory_ == 0) log_.clear();
}

absl::Status SlotQueues::Spill() {
  constexpr size_t kWriteBytes = size_t{512} << 10;
  Sort();
  std::string gathered;
  for (const Slot slot : kAllSlots.Each()) {
    if (counts_[slot].pieces == 0) continue;
    spilled_[slot].push_back({file_.size() + gathered.size(), counts_[slot].bytes});
    Gather(slot, gathered);
    if (gathered.size() < kWriteBytes) continue;
    if (absl::Status written = file_.Append(gathered); !written.ok()) return written;
    gathered.clear();
  }
  return file_.Append(gathered);
}

std::vector<Slot> SlotQueues::Seal() {
  Sort();
  std::vector<Slot> slots;
  for (const Slot slot : kAllSlots.Each()) {
    if (counts_[slot].pieces > 0 || spilled_.contains(slot)) slots.push_back(slot);
  }
  return slots;
}

absl::Status SlotQueues::Copy(Slot slot, std::string& out) const {
  if (const auto found = spilled_.find(slot); found != spilled_.end()) {
    for (std::string bytes; const Piece& piece : found->second) {
      if (absl::Status read = file_.Read(piece.offset, piece.bytes, bytes); !read.ok()) return read;
      out += bytes;
    }
  }
  CopyFromMemory(slot, out);
  return absl::OkStatus();
}

absl::Status SlotQueues::Pop(Slot slot, std::string& out) {
  out.clear();
  const auto found = spilled_.find(slot);
  if (found == spilled_.end()) {
    Gather(slot, out);
    return absl::OkStatus();
  }
  const Piece piece = found->second.front();
  found->second.pop_front();
  if (found->second.empty()) spilled_.erase(found);
  return file_.Read(piece.offset, piece.bytes, out);
}

}  // namespace gimbal::transfer
