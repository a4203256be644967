#include "client/net/remote.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <random>
#include <utility>

namespace gimbal::client {
namespace {

// A paused server holds on to what it was sent; this bounds what that costs the client.
constexpr size_t kPipelineDepthMax = 16 * 1024;
constexpr size_t kPipelinesComparedMax = 64;
// Each held read ties one up. Thousands of clients open theirs at once, so they must be few.
constexpr size_t kSpareConnectionsMax = 4;
// A connect() takes tens of microseconds. Dozens in a row would hold up the caller's requests.
constexpr Duration kOpeningInterval = 1ms;
constexpr Duration kReconnectPause = 50ms;
constexpr Duration kLookUpPoll = 1ms;
// A host that has restarted may have a new address, but the old one beats waiting for slow DNS.
constexpr Duration kLookUpPatience = 50ms;
// A host that vanished sends no reset; the kernel gives its connections up after this long.
constexpr int kUnacknowledgedMsMax = 10'000;
constexpr int kKeepAliveSeconds = 10;
constexpr std::string_view kPing = "*1\r\n$4\r\nPING\r\n";
constexpr std::string_view kAsking = "*1\r\n$6\r\nASKING\r\n";

void SetOption(int socket, int level, int option, int value) {
  setsockopt(socket, level, option, &value, sizeof value);
}

int ConnectTo(const Address& address) {
  const int descriptor =
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return -1;
  SetOption(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedMsMax);
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveSeconds);
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveSeconds);
  SetOption(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  if (connect(descriptor, address.get(), address.size) == 0 || errno == EINPROGRESS) {
    return descriptor;
  }
  close(descriptor);
  return -1;
}

}  // namespace

Remote::Remote(Reactor& reactor, const RemoteSettings& settings, Resolver& resolver,
               Endpoint endpoint)
    : reactor_(reactor),
      settings_(settings),
      resolver_(resolver),
      endpoint_(std::move(endpoint)),
      look_up_alarm_(reactor, [this] { FlushAllSoon(); }),
      opening_(reactor, [this] { OpenNext(); }) {
  const size_t wanted = std::max<size_t>(settings.connections, 1);
  const size_t for_writes = settings.writes_apart ? (wanted + 3) / 4 : 0;
  const size_t for_reads = std::max<size_t>(wanted - for_writes, 1);
  for (size_t i = 0; i < for_reads + for_writes; ++i) {
    lanes_[i >= for_reads].pipelines.emplace_back(reactor, *this);
  }
  // Later, every shard gets requests from a move or a hedge, when a handshake would hurt most.
  OpenNext();
}

void Remote::OpenNext() {
  size_t index = opened_++;
  for (Lane& lane : lanes_) {
    if (index < lane.pipelines.size()) {
      lane.pipelines[index].Open();
      return opening_.Set(Reactor::Now() + kOpeningInterval);
    }
    index -= lane.pipelines.size();
  }
}

bool Remote::Send(Request& request, bool asking, Instant now) {
  if (now < down_until_) return false;
  Lane& lane = lanes_[settings_.writes_apart && request.IsWrite()];
  const bool same_batch = std::exchange(lane.batch, request.batch) == request.batch;
  Pipeline& current = lane.pipelines[lane.current];
  // Spare connections are for getting round a held read. In a queue they would only add packets.
  const bool stays = same_batch || (lane.has_spares && current.IsGathering(now));
  Pipeline& pipeline = stays ? current : lane.PickLeastStuck();
  if (pipeline.depth() >= kPipelineDepthMax) return false;
  if (asking) pipeline.SendAside(kAsking, now);
  pipeline.Send(request, now);
  if (!request.IsWrite()) asked_at_ = std::min(asked_at_, now);
  return true;
}

void Remote::Probe(Instant now) {
  if (now < down_until_ || std::exchange(probed_, true)) return;
  Lane& lane = lanes_[0];
  if (lane.PickLeastStuck().depth() > 0) {
    if (lane.pipelines.size() >= settings_.connections + kSpareConnectionsMax) return;
    lane.has_spares = true;
    lane.current = lane.pipelines.size();
    lane.pipelines.emplace_back(reactor_, *this);
  }
  lane.pipelines[lane.current].SendAside(kPing, now);
}

// The next one that is idle, or else the one that has waited least.
Pipeline& Remote::Lane::PickLeastStuck() {
  const size_t start = current;
  for (size_t step = 1; step <= std::min(pipelines.size(), kPipelinesComparedMax); ++step) {
    const size_t index = (start + step) % pipelines.size();
    if (pipelines[index].busy_since() >= pipelines[current].busy_since()) current = index;
    if (pipelines[index].depth() == 0) break;
  }
  return pipelines[current];
}

std::optional<int> Remote::Connect() {
  const bool known = resolver_.Find(endpoint_).has_value();
  const std::optional<Duration> waited = resolver_.LookingUpFor(endpoint_);
  if (waited && (!known || *waited < kLookUpPatience)) {
    look_up_alarm_.SetNoLaterThan(Reactor::Now() + kLookUpPoll);
    return std::nullopt;
  }
  // Again, since the look-up may have ended in between.
  const std::optional<Address> address = resolver_.Find(endpoint_);
  return address ? ConnectTo(*address) : -1;
}

void Remote::FlushAllSoon() {
  for (Lane& lane : lanes_) {
    for (Pipeline& pipeline : lane.pipelines) pipeline.FlushSoon();
  }
}

void Remote::NoteHeard() {
  asked_at_ = Instant::max();
  probed_ = false;
}

// The answer to an earlier greeting may have left before the silence began.
void Remote::NoteAsideAnswered(Instant sent) {
  if (sent >= asked_at_) NoteHeard();
}

void Remote::NoteBroken(std::string tls_error) {
  tls_error_ = std::move(tls_error);
  NoteHeard();
  down_until_ = Reactor::Now() + kReconnectPause;
}

Remotes::Remotes(Reactor& reactor, RemoteSettings settings)
    : reactor_(reactor), settings_(std::move(settings)), turn_(std::random_device()()) {}

Remote* Remotes::Find(std::optional<HostAndPort> address) {
  if (!address || address->host.empty()) return nullptr;
  const auto [host, port] = *address;
  Remote*& remote = by_address_[{port, std::string(host)}];
  if (remote == nullptr) {
    remote = &all_.emplace_back(reactor_, settings_, resolver_, Endpoint{std::string(host), port});
  }
  return remote;
}

}  // namespace gimbal::client
