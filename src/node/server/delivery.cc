#include "node/server/delivery.h"

#include <utility>

#include "wire/codec.h"

namespace gimbal {
namespace {

// In records indexed. A parcel of 200-byte records is one slice, but as many bytes of small records
// would hold requests up several times as long.
constexpr size_t kSliceCostMax = 640;
constexpr size_t kCostOfCopyingARecord = 3;

}  // namespace

void Delivery::Unpack(NodeId from, std::string_view encoded, std::shared_ptr<const char[]> held) {
  from_ = from;
  held_ = std::move(held);
  if (held_ == nullptr) encoded = copied_.assign(encoded);
  messages_.clear();
  costs_.clear();
  taken_ = 0;
  runs_.clear();
  filled_ = false;
  std::string_view bytes;
  for (std::string_view unread = encoded; Decode(unread, bytes);) {
    std::optional<Message> message = DecodeMessage(bytes);
    if (!message) return;
    auto* chunk = std::get_if<SlotChunk>(&messages_.emplace_back(*std::move(message)));
    costs_.push_back(chunk == nullptr ? 0 : Survey(chunk->parts));
  }
}

size_t Delivery::Survey(std::span<SlotPart> parts) {
  size_t cost = 0;
  for (SlotPart& part : parts) {
    BulkRun& run = runs_.emplace_back().records;
    if (run.Survey(part.records, secret_)) part.surveyed = &run;
    for (const BulkRun::Piece& piece : run.pieces()) {
      cost += piece.records * (piece.IsWorthASegment() ? 1 : kCostOfCopyingARecord);
    }
  }
  return cost;
}

void Delivery::Borrow(Store& store) {
  for (Run& run : runs_) run.borrowed = store.Lend(run.records);
}

void Delivery::FillBlocks() {
  for (Run& run : runs_) run.records.FillBlocks();
  filled_ = true;
}

std::span<const Message> Delivery::TakeSlice() {
  const size_t first = taken_;
  for (size_t cost = 0; HasSlices() && cost < kSliceCostMax;) cost += costs_[taken_++];
  return std::span(messages_).subspan(first, taken_ - first);
}

void Delivery::Settle(Store& store) {
  secret_ = store.secret();
  for (Run& run : runs_) {
    if (run.borrowed) store.EndLoan(run.records);
  }
}

}  // namespace gimbal
