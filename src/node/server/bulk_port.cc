#include "node/server/bulk_port.h"

#include <cstring>
#include <utility>

#include "wire/codec.h"

namespace gimbal {
namespace {

// Large enough to pay for waking the relay's thread, and small enough to stay in a cache; or, for a
// shard to send in one slice.
constexpr size_t kParcelBytesForThread = size_t{120} * 1024;
constexpr size_t kParcelBytesForSlice = size_t{48} * 1024;

// Even an idle relay has connections to time out.
constexpr Duration kStepInterval = 1s;

}  // namespace

BulkPort::BulkPort(EventLoop& loop, BulkRelay& relay, uint16_t shard)
    : relay_(relay), dock_(relay.DockOf(shard)) {
  dock_.inbound.WakeUp(loop);
  if (relay.has_own_thread()) return;
  // It stays ready until the relay is stepped, which waits for the shard to be idle.
  loop.Watch(relay.fd(), relay_watcher_, {.read = true}, Priority::kBackground);
}

void BulkPort::Send(NodeId to, const Endpoint& port, const Message& message) {
  if (filling_ != nullptr && filling_->peer != to) Dispatch();
  if (filling_ == nullptr) {
    filling_ = dock_.outbound.Borrow();
    if (filling_ == nullptr) return;
    filling_->peer = to;
    filling_->peer_port = port;
    filling_->messages.clear();
  }
  std::string& out = filling_->messages;
  const size_t size_at = out.size();
  Encode(uint32_t{}, out);
  EncodeMessage(message, out);
  const auto size = static_cast<uint32_t>(out.size() - size_at - sizeof(uint32_t));
  std::memcpy(&out[size_at], &size, sizeof size);

  // A donor finishes one pull before the next, so more follows any chunk but the last.
  const auto* chunk = std::get_if<SlotChunk>(&message);
  const size_t full = relay_.has_own_thread() ? kParcelBytesForThread : kParcelBytesForSlice;
  if (chunk == nullptr || chunk->last || out.size() >= full) Dispatch();
}

void BulkPort::Dispatch() { dock_.outbound.Send(std::exchange(filling_, nullptr)); }

bool BulkPort::HasWork(const Clock& clock) {
  return HasDelivery() || (!relay_.has_own_thread() && clock.Now() >= relay_watcher_.step_due);
}

void BulkPort::Work(Mesh::Node& node, Store& store, const Clock& clock) {
  if (HasDelivery()) return TakeDelivery(node, store);
  relay_watcher_.step_due = relay_.Step() ? Instant::min() : clock.Now() + kStepInterval;
}

bool BulkPort::HasDelivery() {
  if (arrived_ == nullptr) arrived_ = dock_.inbound.Receive();
  return arrived_ != nullptr;
}

void BulkPort::TakeDelivery(Mesh::Node& node, Store& store) {
  // Even if the store lends it nothing, or it would overtake those before it.
  if (relay_.has_own_thread() && arrived_->AwaitsBlocks()) {
    arrived_->Borrow(store);
    return dock_.to_fill.Send(std::exchange(arrived_, nullptr));
  }
  for (const Message& message : arrived_->TakeSlice()) node.OnMessage(arrived_->from(), message);
  if (arrived_->HasSlices()) return;
  arrived_->Settle(store);
  dock_.inbound.Return(std::exchange(arrived_, nullptr));
}

}  // namespace gimbal
