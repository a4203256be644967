#include "node/server/client_port.h"

#include <spdlog/spdlog.h>

#include "node/server/callers.h"
#include "node/server/client_connection.h"

namespace gimbal {
namespace {

constexpr Duration kWarningInterval = 10s;
// A system call for each, in one turn.
constexpr size_t kOutputsSampledMax = 64;

}  // namespace

ClientPort::ClientPort(EventLoop& loop, Listeners listeners, Handshaker& handshaker, Shard& shard,
                       std::function<void(Stream, Instant accepted_at)> on_peer)
    : loop_(loop),
      shard_(shard),
      spread_(std::move(listeners.spread)),
      gateway_(std::move(listeners.gateway)),
      on_peer_(std::move(on_peer)),
      primary_(loop, std::move(listeners.primary),
               Greeting(handshaker,
                        std::bind_front(&ClientSpread::Deal, spread_.get(), shard.id().shard))),
      backup_(loop, std::move(listeners.backup),
              Greeting(handshaker,
                       [this, port = static_cast<PortOffset>(shard.server().shards +
                                                             shard.id().shard)](Newcomer newcomer) {
                         Take({port, std::move(newcomer)});
                       })) {
  spread_->SetTaker(shard.id().shard, std::bind_front(&ClientPort::Take, this));
}

void ClientPort::Take(ClientSpread::Dealt dealt) {
  loop_.Post([this, dealt = std::make_shared<ClientSpread::Dealt>(std::move(dealt))] {
    Accept(std::move(*dealt));
  });
}

void ClientPort::Accept(ClientSpread::Dealt dealt) {
  if (TakesAReservedDescriptor(dealt.newcomer.socket)) {
    Warn("few file descriptors are left: closing new clients' connections (raise `ulimit -n`)");
    while (Connection* stranger = strangers_.NextToMakeRoom()) stranger->TurnAway();
  }
  connections_.insert(std::make_unique<Connection>(*this, std::move(dealt)));
}

bool ClientPort::TakesAReservedDescriptor(const Socket& socket) const {
  return IsReservedDescriptor(socket, descriptor_limit_);
}

ClientPort::~ClientPort() { spread_->SetTaker(shard_.id().shard, nullptr); }

void ClientPort::Resume() {
  ResumeRead();
  unread_.Serve(TurnBegan());
  if (unread_.ReadyAt() == Instant{}) shard_.meters().NoteUnreadInput(unread_.OldestInput());
}

void ClientPort::ResumeRead() {
  for (Connection* connection : resumable_) connection->Resume();
  resumable_.clear();
}

void ClientPort::SpreadLoad(Instant now) {
  spread_at_ = now + LoadSpread::kInterval;
  std::vector<std::pair<uint64_t, Connection*>> movable;
  uint64_t total = 0;
  for (const auto& connection : connections_) {
    const uint64_t load = connection->TakeLoad();
    total += load;
    if (load > 0 && connection->IsMultiplexed()) movable.emplace_back(load, connection.get());
  }
  const ClientMemory& memory = shard_.client_memory();
  const uint16_t thread = shard_.id().shard;
  spread_->loads().Report(thread, total, memory.HasRoomForMoreConnections());
  spread_->loads().PlaceAll(thread, std::move(movable),
                            [](Connection& one, size_t to) { one.WishToMove(to); });
}

LinkBudget::Outputs ClientPort::LookAtOutputs(uint64_t look) {
  LinkBudget::Outputs outputs;
  // The set keeps its order, which has nothing to do with the clients' ranks.
  size_t seen = 0;
  for (const auto& connection : connections_) {
    connection->LookAtOutput(look, outputs);
    if (++seen == kOutputsSampledMax) break;
  }
  outputs.backlog_growth *= static_cast<double>(connections_.size()) / std::max(1.0, 1.0 * seen);
  return outputs;
}

void ClientPort::Warn(std::string_view text) {
  const Instant now = loop_.Now();
  if (now < next_warning_at_) return;
  next_warning_at_ = now + kWarningInterval;
  spdlog::warn("{}", text);
}

void ClientPort::Flush(bool gathers) {
  const Instant now = loop_.Now();
  while (Connection* stranger = strangers_.NextUnwelcome(now)) stranger->TurnAway();
  if (now >= spread_at_ && shard_.server().shards > 1) SpreadLoad(now);
  if (now >= review_at_) {
    review_at_ = Instant::max();
    for (const auto& connection : connections_) connection->ReviewReadAhead();
  }
  FlushWoken(gathers, now);
  if (shard_.client_memory().Reclaim(now) > 0) FlushWoken(/*gathers=*/false, now);
  unread_.EndTurn(shard_.scheduler().SharesItsCpu() && ![] { static const bool on = getenv("XNOREST"); return on; }());
  flushed_at_ = now;
}

void ClientPort::FlushWoken(bool gathers, Instant now) {
  next_flush_ = Instant::max();
  // Replies that have waited for a peer have been through this queue once, and make the tail.
  flushing_.swap(gathering_);
  gathering_.clear();
  for (const bool resumed : {true, false}) {
    std::ranges::copy_if(woken_, std::back_inserter(flushing_),
                         [&](const Connection* one) { return one->resumed() == resumed; });
  }
  woken_.clear();
  for (Connection* connection : flushing_) {
    if (const std::optional<Instant> until = connection->HeldUntil(gathers, now)) {
      gathering_.push_back(connection);
      next_flush_ = std::min(next_flush_, *until);
    } else if (!connection->Flush(now)) {
      std::erase(resumable_, connection);
      connections_.erase(connection);
    }
  }
}

}  // namespace gimbal
