#include "node/server/delivery.h"

#include <utility>

#include "wire/codec.h"

namespace gimbal {

void Delivery::Unpack(NodeId from, std::string_view encoded) {
  from_ = from;
  encoded_ = encoded;
  messages_.clear();
  runs_.clear();
  filled_ = false;
  std::string_view bytes;
  for (std::string_view unread = encoded_; Decode(unread, bytes);) {
    std::optional<Message> message = DecodeMessage(bytes);
    if (!message) return;
    auto* chunk = std::get_if<SlotChunk>(&messages_.emplace_back(*std::move(message)));
    if (chunk == nullptr) continue;
    for (SlotPart& part : chunk->parts) {
      BulkRun& run = runs_.emplace_back().records;
      if (run.Survey(part.records)) part.surveyed = &run;
    }
  }
}

void Delivery::Borrow(Store& store) {
  for (Run& run : runs_) run.borrowed = store.Lend(run.records);
}

void Delivery::FillBlocks() {
  for (Run& run : runs_) run.records.FillBlocks();
  filled_ = true;
}

void Delivery::Settle(Store& store) {
  for (Run& run : runs_) {
    if (run.borrowed) store.EndLoan(run.records);
  }
}

}  // namespace gimbal
