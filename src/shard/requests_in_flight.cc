#include "shard/requests_in_flight.h"

#include <utility>

#include "base/check.h"
#include "base/marks.h"

namespace gimbal {

bool RequestsInFlight::PrepareBehindOthers(Call& call, uint16_t shard) const {
  const auto earlier = by_slot_.find(*call.route.slot);
  if (earlier == by_slot_.end()) {
    call.follows = call.route.spans_slots || spanning_slots_ > 0;
    return true;
  }
  call.follows = true;
  call.follows_a_write = earlier->second.count > earlier->second.reads_of_keys;
  return earlier->second.shard == shard;
}

void RequestsInFlight::Charge(Request& request) {
  request.at_connection.bytes =
      sizeof request + request.args.MemoryBytes() + request.reply.capacity();
  bytes_ += request.at_connection.bytes;
}

void RequestsInFlight::NoteSent(Request& request, uint16_t shard) {
  const Call& call = request.call;
  ++size_;
  Charge(request);
  if (!call.keeps_order) return;
  OfSlot& of_slot = by_slot_.try_emplace(*call.route.slot, OfSlot{shard}).first->second;
  CHECK(of_slot.shard == shard);
  ++of_slot.count;
  if (call.ReadsKeys()) ++of_slot.reads_of_keys;
  spanning_slots_ += call.route.spans_slots ? 1 : 0;
}

void RequestsInFlight::NoteRan(Request& request) {
  if (costly_ == request.at_connection.number) costly_.reset();
  bytes_ -= request.at_connection.bytes;
  Charge(request);
}

void RequestsInFlight::NoteReturned(const Request& request) {
  const Call& call = request.call;
  --size_;
  bytes_ -= request.at_connection.bytes;
  if (costly_ == request.at_connection.number) costly_.reset();
  if (!call.keeps_order) return;
  const auto of_slot = by_slot_.find(*call.route.slot);
  if (call.ReadsKeys()) --of_slot->second.reads_of_keys;
  if (--of_slot->second.count == 0) by_slot_.erase(of_slot);
  spanning_slots_ -= call.route.spans_slots ? 1 : 0;
}

void RequestsInFlight::KeepUnsent(std::unique_ptr<Request> request) {
  Charge(*request);
  const uint64_t number = request->at_connection.number;
  unsent_.emplace(number, std::move(request));
}

std::unique_ptr<Request> RequestsInFlight::TakeFirstUnsent() {
  std::unique_ptr<Request> request = std::move(unsent_.extract(unsent_.begin()).mapped());
  bytes_ -= request->at_connection.bytes;
  return request;
}

}  // namespace gimbal
