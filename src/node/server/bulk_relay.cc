#include "node/server/bulk_relay.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <cstring>

#include "wire/codec.h"

namespace gimbal {
namespace {

// Connections that never came up are cleared away this often, at least.
constexpr Duration kIdleWait = 1s;
// It sleeps between polls, since the pager and the disk's threads need its core.
constexpr Duration kPollInterval = 100us;
constexpr Duration kPollingTime = 5 * kPollInterval;
// Longer than the gaps in a move: on a virtual machine, a shard that wakes a sleeping core can lose
// its own for milliseconds. See journal/bugs/bug-p99-rises-in-a-move.md.
constexpr Duration kPollingTimeOnItsOwnCore = 50ms;
constexpr Duration kCrowdedWait = 50ms;
// For more records than a turn can receive, and yet no connection waits long.
constexpr int kIndexStepsPerTurn = 16;

}  // namespace

void PackForRelay(const Message& message, std::string& out) {
  out.assign(sizeof(uint32_t), '\0');
  EncodeMessage(message, out);
  const auto size = static_cast<uint32_t>(out.size() - sizeof(uint32_t));
  std::memcpy(out.data(), &size, sizeof size);
}

BulkRelay::BulkRelay(const ServerInfo& server, Socket listener, PeerSecurity security,
                     Resolver& resolver, SpareCore spare)
    : has_own_thread_(spare != SpareCore::kNone),
      polling_time_(spare == SpareCore::kReserved ? kPollingTimeOnItsOwnCore : kPollingTime),
      resolver_(resolver),
      docks_(server.shards),
      mesh_(loop_, {server.id}, std::move(listener), *this, std::move(security), Lane::kBulk) {
  for (Dock& dock : docks_) {
    dock.outbound.WakeUp(loop_);
    dock.to_fill.WakeUp(loop_);
  }
  if (has_own_thread_) thread_ = std::thread(&BulkRelay::Run, this);
}

BulkRelay::~BulkRelay() { StopThread(); }

void BulkRelay::StopThread() {
  if (!thread_.joinable()) return;
  stopping_ = true;
  loop_.Post([] {});
  thread_.join();
}

void BulkRelay::Run() {
  pthread_setname_np(pthread_self(), "bulk");
  // Waking does not take a core from a shard; unlike the idle class, it still gets its share of a
  // machine that is never idle, so a repair always ends.
  const sched_param no_priority{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &no_priority);
  std::unique_lock lock(stepping_);
  for (bool busy = false; !stopping_;) {
    if (IsCrowded()) {
      lock.unlock();
      has_own_thread_ = false;
      while (IsCrowded() && !stopping_) std::this_thread::sleep_for(kCrowdedWait);
      lock.lock();
      has_own_thread_ = busy = true;
    }
    busy = Turn(busy ? Instant{} : loop_.Now() + (polls_ || watches_ ? kPollInterval : kIdleWait));
  }
}

bool BulkRelay::IsCrowded() const {
  return std::ranges::any_of(docks_, [](const Dock& dock) { return dock.is_crowded.load(); });
}

bool BulkRelay::IsShortOfCpuTime() const {
  const bool is_short = !has_own_thread() &&
         std::ranges::any_of(docks_, [](const Dock& dock) { return dock.is_busy.load(); });
  static FILE* const counts = getenv("X_COUNT") ? fopen(getenv("X_COUNT"), "a") : nullptr;
  if (counts != nullptr) fputc(is_short ? 'T' : 'n', counts), fflush(counts);
  return is_short;
}

bool BulkRelay::Step() {
  const std::unique_lock lock(stepping_, std::try_to_lock);
  return lock && !stopping_ && Turn(Instant{});
}

bool BulkRelay::Turn(Instant deadline) {
  loop_.Poll(deadline);
  mesh_.DeliverOwn();
  mesh_.Tidy();
  polls_ = has_own_thread_ && loop_.Now() < polls_until_;
  const bool filled = FillDeliveries();
  const bool sent = SendParcels();
  mesh_.Flush();
  watches_ = has_own_thread_ && mesh_.WatchPaces();
  const bool built = BuildIndexes();
  if (filled || sent || built) polls_until_ = loop_.Now() + polling_time_;
  return sent || built || mesh_.HasOwn() || loop_.Behind();
}

bool BulkRelay::SendParcels() {
  bool any = false;
  for (size_t shard = 0; shard < docks_.size(); ++shard) {
    Parcel* parcel = polls_ ? docks_[shard].outbound.Poll() : docks_[shard].outbound.Receive();
    if (parcel == nullptr) continue;
    any = true;
    if (parcel->index != nullptr) {
      indexes_.emplace_back(std::move(parcel->index), &docks_[shard]);
      docks_[shard].outbound.Return(parcel);
      continue;
    }
    if (parcel->pin) {
      const Message chunk = parcel->chunk.Gather(gathered_);
      parcel->pin->Release();
      PackForRelay(chunk, packed_);
    }
    sending_ = parcel;
    mesh_.Send({parcel->peer.server}, Relayed{static_cast<uint16_t>(shard), parcel->peer.shard,
                                              parcel->pin ? packed_ : parcel->messages});
    docks_[shard].outbound.Return(parcel);
  }
  return any;
}

bool BulkRelay::FillDeliveries() {
  bool any = false;
  for (Dock& dock : docks_) {
    while (Delivery* delivery = polls_ ? dock.to_fill.Poll() : dock.to_fill.Receive()) {
      delivery->FillBlocks();
      dock.inbound.Send(delivery);
      any = true;
    }
  }
  return any;
}

bool BulkRelay::BuildIndexes() {
  if (indexes_.empty()) return false;
  for (int steps = has_own_thread_ ? kIndexStepsPerTurn : 1; steps > 0; --steps) {
    const auto& [index, dock] = indexes_.front();
    if (index->Step()) continue;
    // An empty delivery wakes the shard. If none is left, others are about to.
    if (Delivery* delivery = dock->inbound.Borrow()) {
      delivery->Unpack({}, {});
      dock->inbound.Send(delivery);
    }
    indexes_.pop_front();
    if (indexes_.empty()) break;
  }
  return true;
}

void BulkRelay::OnMessage(NodeId from, const Message& message) {
  const auto* relayed = std::get_if<Relayed>(&message);
  if (relayed == nullptr || relayed->to_shard >= docks_.size()) return;
  Conveyor<Delivery>& inbound = docks_[relayed->to_shard].inbound;
  Delivery* delivery = inbound.Borrow();
  if (delivery == nullptr) return;
  delivery->Unpack({from.server, relayed->from_shard}, relayed->messages,
                   mesh_.Hold(relayed->messages));
  inbound.Send(delivery);
}

// Only sending dials.
std::optional<Address> BulkRelay::Locate(NodeId /*peer*/) {
  return resolver_.Find(sending_->peer_port);
}

}  // namespace gimbal
