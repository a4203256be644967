#include "node/server/bulk_port.h"

#include <utility>

namespace gimbal {
namespace {
const bool kSleeps = getenv("X_SLEEP") != nullptr;
const bool kAsBefore = getenv("X_OFF") != nullptr;

// Even an idle relay has connections to time out.
constexpr Duration kStepInterval = 1s;

// Larger chunks of records take less of a shard's time in all, but in slices that show in the
// requests' p99; see journal/the-tail-sets-the-pace.md. Those of segments still fit in the relay's
// cache.
constexpr ChunkBytes kRelayedChunkBytes{.records = 64 * kKiB, .segments = 256 * kKiB};
// A shard gathers and sends this much in one slice.
constexpr ChunkBytes kSteppedChunkBytes{.records = 32 * kKiB, .segments = 32 * kKiB};

// A smaller index takes a shard no longer than handing it over.
constexpr size_t kDelegatedEntriesMin = 128;

}  // namespace

BulkPort::BulkPort(EventLoop& loop, BulkRelay& relay, uint16_t shard)
    : loop_(loop), relay_(relay), dock_(relay.DockOf(shard)) {
  dock_.inbound.WakeUp(loop);
}

void BulkPort::FollowRelay(bool is_crowded, bool is_busy) {
  is_busy &= !kAsBefore;
  if (dock_.is_crowded.load(std::memory_order_relaxed) != is_crowded) dock_.is_crowded = is_crowded;
  if (dock_.is_busy.load(std::memory_order_relaxed) != is_busy) dock_.is_busy = is_busy;
  const bool steps = !relay_.has_own_thread();
  if (kSleeps && steps && steps_relay_) loop_.Want(relay_.fd(), {.read = !is_busy || relay_watcher_.step_due != Instant::min()});
  if (std::exchange(steps_relay_, steps) == steps) return;
  if (steps) {
    // It stays ready until the relay is stepped, which waits for the shard to be idle.
    loop_.Watch(relay_.fd(), relay_watcher_, {.read = true}, Priority::kBackground);
  } else {
    loop_.Forget(relay_.fd());
  }
  relay_watcher_.step_due = Instant::min();
}

ChunkBytes BulkPort::ChunkSizes() const {
  return steps_relay_ ? kSteppedChunkBytes : kRelayedChunkBytes;
}

Parcel* BulkPort::Address(NodeId to, const Endpoint& port) {
  Parcel* parcel = dock_.outbound.Borrow();
  if (parcel == nullptr) return nullptr;
  parcel->peer = to;
  parcel->peer_port = port;
  parcel->pin.reset();
  return parcel;
}

void BulkPort::Send(NodeId to, const Endpoint& port, const Message& message) {
  Parcel* parcel = Address(to, port);
  if (parcel == nullptr) return;
  PackForRelay(message, parcel->messages);
  dock_.outbound.Send(parcel);
}

void BulkPort::SendChunk(NodeId to, const Endpoint& port, ListedChunk&& listed, Store& store) {
  if (!relay_.has_own_thread() || !store.CanShare()) {
    return Send(to, port, listed.Gather(gathered_));
  }
  Parcel* parcel = Address(to, port);
  if (parcel == nullptr) return;
  parcel->pin = store.PinRecords(listed.records);
  parcel->chunk = std::move(listed);
  dock_.outbound.Send(parcel);
}

bool BulkPort::Delegate(const std::shared_ptr<IndexBuild>& index) {
  if (!relay_.has_own_thread() || index->Size() < kDelegatedEntriesMin) return false;
  Parcel* parcel = dock_.outbound.Borrow();
  if (parcel == nullptr) return false;
  parcel->index = index;
  dock_.outbound.Send(parcel);
  return true;
}

bool BulkPort::HasWork(const Clock& clock, bool polls) {
  if (arrived_ == nullptr) arrived_ = polls ? dock_.inbound.Poll() : dock_.inbound.Receive();
  return arrived_ != nullptr || (steps_relay_ && clock.Now() >= relay_watcher_.step_due);
}

void BulkPort::Work(Mesh::Node& node, Store& store, const Clock& clock) {
  if (arrived_ != nullptr) return TakeDelivery(node, store);
  relay_watcher_.step_due = relay_.Step() ? Instant::min() : clock.Now() + kStepInterval;
}

void BulkPort::TakeDelivery(Mesh::Node& node, Store& store) {
  // Even if the store lends it nothing, or it would overtake those before it.
  if (relay_.has_own_thread() && arrived_->AwaitsBlocks()) {
    arrived_->Borrow(store);
    return dock_.to_fill.Send(std::exchange(arrived_, nullptr));
  }
  if (const auto& message = arrived_->message()) node.OnMessage(arrived_->from(), *message);
  arrived_->Settle(store);
  dock_.inbound.Return(std::exchange(arrived_, nullptr));
}

}  // namespace gimbal
