#include "gateway/socket_lane.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "client/net/socket_stream.h"
#include "gateway/proving_stream.h"

namespace gimbal::gateway {
namespace {

// A connection to the own server, or else to where its peers reach another. The map names the
// addresses that clients are told, which a server may be unable to reach.
class PeerStream final : public client::Stream {
 public:
  PeerStream(client::Reactor& reactor, const Inside& inside, Listener& listener)
      : inside_(inside), socket_(reactor, listener), duct_(reactor, inside.door, listener) {}

  void Open(Target target) override {
    const ClientAddress announced{target.host, target.port};
    way_ = announced == inside_.home ? static_cast<Stream*>(&duct_) : &socket_;
    ClientAddress real = inside_.peers.RealAddressOf(announced);
    target.certified_host = std::exchange(target.host, std::move(real.host));
    target.port = real.port;
    way_->Open(std::move(target));
  }
  bool Send(std::string& bytes) override { return way_->Send(bytes); }
  void Close() override { way_->Close(); }
  size_t unsent() const override { return way_->unsent(); }
  bool has_sent() const override { return way_->has_sent(); }
  std::string error() const override { return way_->error(); }

 private:
  const Inside& inside_;
  client::SocketStream socket_;
  DuctStream duct_;
  Stream* way_ = &socket_;
};

}  // namespace

Network::Network(EventLoop& loop, const Inside* inside, bool proves_the_secret)
    : loop_(loop), inside_(inside), proves_the_secret_(proves_the_secret) {
  if (inside_ != nullptr) UseTls(kServersOwnTls, inside_->tls);
  // So that replies are seen in every turn, however many clients wait to be read.
  loop_.Watch(descriptor(), *this, {.read = true}, Priority::kUrgent);
}

void Network::Poll(Duration /*wait*/) {
  if (std::exchange(has_news_, false) || NextTimeout() == Duration{}) return Reactor::Poll({});
  NoteNoInput(loop_.woke_at());
  Flush();
}

std::unique_ptr<client::Stream> Network::NewStream(client::Stream::Listener& listener) {
  if (inside_ == nullptr) return Reactor::NewStream(listener);
  const auto to_a_peer = [this](client::Stream::Listener& of_bytes) {
    return std::make_unique<PeerStream>(*this, *inside_, of_bytes);
  };
  if (!proves_the_secret_) return to_a_peer(listener);
  return std::make_unique<ProvingStream>(to_a_peer, inside_->peer_secret, listener);
}

// The only seed is the own server.
size_t Network::CountAddresses(const std::string& host) {
  return inside_ == nullptr ? Reactor::CountAddresses(host) : 1;
}

bool Network::LookUpAhead(const std::string& host) {
  if (inside_ == nullptr) return Reactor::LookUpAhead(host);
  bool is_an_alias = false;
  bool is_a_name = false;
  for (const Peers::Alias& alias : inside_->peers.aliases) {
    if (alias.announced.host != host) continue;
    is_an_alias = true;
    is_a_name |= Reactor::LookUpAhead(alias.real.host);
  }
  return is_an_alias ? is_a_name : Reactor::LookUpAhead(host);
}

SocketLane::SocketLane(EventLoop& loop, client::Options options, const Inside* inside,
                       bool proves_the_secret)
    : network_(loop, inside, proves_the_secret),
      cluster_(std::move(options), static_cast<client::Environment&>(network_)) {}

void SocketLane::Poll() {
  if (NextTimeout() > Duration{} && cluster_.unfinished() == 0) return;
  const uint64_t cluster_changes = cluster_.counters().cluster_changes;
  cluster_.Poll();
  if (cluster_.counters().cluster_changes != cluster_changes) {
    spdlog::warn("the cluster does not answer, and --servers leads to another; going on with that");
  }
}

}  // namespace gimbal::gateway
