#include "node/server/delivery.h"

#include <utility>

#include "wire/codec.h"

namespace gimbal {

void Delivery::Unpack(NodeId from, std::string_view encoded, std::shared_ptr<const char[]> held) {
  from_ = from;
  held_ = std::move(held);
  if (held_ == nullptr) encoded = copied_.assign(encoded);
  runs_.clear();
  filled_ = false;
  std::string_view bytes;
  message_ = Decode(encoded, bytes) ? DecodeMessage(bytes) : std::nullopt;
  auto* chunk = message_ ? std::get_if<SlotChunk>(&*message_) : nullptr;
  if (chunk == nullptr) return;
  for (SlotPart& part : chunk->parts) {
    BulkRun& run = runs_.emplace_back().records;
    if (run.Survey(part.records, secret_)) part.surveyed = &run;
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
  secret_ = store.secret();
  for (Run& run : runs_) {
    if (run.borrowed) store.EndLoan(run.records);
  }
}

}  // namespace gimbal
