#include "client/net/remote.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <random>
#include <utility>

namespace gimbal::client {
namespace {

// A paused server holds on to what it was sent; this bounds what that costs the client.
constexpr size_t kPipelineDepthMax = 16 * 1024;
constexpr size_t kPipelinesComparedMax = 64;
// A connect() takes tens of microseconds. Dozens in a row would hold up the caller's requests.
constexpr Duration kOpeningInterval = 1ms;
constexpr Duration kReconnectPause = 50ms;
constexpr Duration kLookUpPoll = 1ms;
// A host that has restarted may have a new address, but the old one beats waiting for slow DNS.
constexpr Duration kLookUpPatience = 50ms;
// A host that vanished sends no reset; the kernel gives its connections up after this long.
constexpr int kUnacknowledgedMsMax = 10'000;
constexpr int kKeepAliveSeconds = 10;
// No server has more threads. A map that says so must not make the client allocate without end.
constexpr int64_t kShardsMax = 1024;
constexpr std::string_view kAsking = "*1\r\n$6\r\nASKING\r\n";

void SetOption(int socket, int level, int option, int value) {
  setsockopt(socket, level, option, &value, sizeof value);
}

int ConnectTo(const Address& address, bool stamps_input) {
  const int descriptor =
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return -1;
  SetOption(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedMsMax);
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveSeconds);
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveSeconds);
  SetOption(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  if (stamps_input) SetOption(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  if (connect(descriptor, address.get(), address.size) == 0 || errno == EINPROGRESS) {
    return descriptor;
  }
  close(descriptor);
  return -1;
}

// The clients of one process take a server's threads in turn, and processes start at random.
size_t NextFirstChoice() {
  static std::atomic<size_t> next = std::random_device()();
  return next++;
}

}  // namespace

Remote::Remote(Reactor& reactor, Remotes& all, const RemoteSettings& settings, Resolver& resolver,
               Place place, uint32_t id)
    : id_(id),
      reactor_(reactor),
      all_(all),
      settings_(settings),
      resolver_(resolver),
      place_(std::move(place)),
      look_up_alarm_(reactor,
                     [this] {
                       for (const auto& pipeline : pipelines_) pipeline->FlushSoon();
                       if (large_ != nullptr) large_->FlushSoon();
                     }),
      opening_(reactor, [this] { OpenNext(); }),
      closing_(reactor,
               [this] {
                 for (const auto& pipeline : pipelines_) pipeline->CloseIfIdle();
               }),
      reconnecting_(reactor, [this] { AbandonConnections(); }) {}

void Remote::SetServer(Remote& server) {
  if (std::exchange(server_, &server) != nullptr || pipelines_.empty()) return;
  opening_.Cancel();
  opened_ = pipelines_.size();
  // Later, since the map that names the server may be a reply on one of them.
  CloseIdleSoon();
}

void Remote::Open() {
  if (!pipelines_.empty()) return;
  const auto takes = KeepsLargeApart() ? Pipeline::Takes::kSmall : Pipeline::Takes::kAll;
  for (size_t i = 0; i < (IsSeed() ? 1 : std::max<size_t>(settings_.connections, 1)); ++i) {
    pipelines_.push_back(std::make_unique<Pipeline>(reactor_, *this, i, takes));
  }
  OpenNext();
}

void Remote::AbandonConnections() {
  for (const auto& pipeline : pipelines_) pipeline->Abandon();
  if (large_ != nullptr) large_->Abandon();
}

void Remote::OpenNext() {
  pipelines_[opened_++]->Open();
  if (opened_ < pipelines_.size()) opening_.Set(Reactor::Now() + kOpeningInterval);
}

bool Remote::Send(Request& request, bool asking, Instant now) {
  if (now < down_until_) return false;
  Open();
  Pipeline& pipeline = PipelineFor(request);
  if (pipeline.depth() >= kPipelineDepthMax || pipeline.IsClogged()) return false;
  if (asking) pipeline.SendAside(kAsking, now);
  pipeline.Send(request, now);
  return true;
}

Pipeline& Remote::PipelineFor(const Request& request) {
  if (request.is_large && KeepsLargeApart()) {
    // Its index gives it the next of the server's threads.
    if (large_ == nullptr) {
      large_ =
          std::make_unique<Pipeline>(reactor_, *this, pipelines_.size(), Pipeline::Takes::kLarge);
    }
    return *large_;
  }
  const bool same_batch = std::exchange(batch_, request.batch) == request.batch;
  return same_batch ? *pipelines_[current_] : PickLeastStuck();
}

void Remote::Probe(Instant now) {
  if (now < down_until_) return;
  Open();
  pipelines_[current_]->SendPing(now);
  speed_.NoteProbeSent(now);
}

void Remote::ReadClock(Instant now) {
  if (now >= down_until_ && !pipelines_.empty()) pipelines_[current_]->ReadClock(now);
}

void Remote::NoteClock(int64_t ms, Instant asked, Instant answered) {
  // A seed is one of the servers under another name, or none of this cluster's.
  if (!IsSeed()) all_.lost_time().Note(clock_id(), ms, asked, answered);
}

// The next one that is idle, or else the one that has waited least.
Pipeline& Remote::PickLeastStuck() {
  const size_t start = current_;
  for (size_t step = 1; step <= std::min(pipelines_.size() - 1, kPipelinesComparedMax); ++step) {
    const size_t index = (start + step) % pipelines_.size();
    if (pipelines_[index]->busy_since() >= pipelines_[current_]->busy_since()) current_ = index;
    if (pipelines_[index]->depth() == 0) break;
  }
  return *pipelines_[current_];
}

std::optional<int> Remote::Connect(size_t pipeline) {
  Endpoint endpoint = place_.endpoint;
  if (IsWholeServer()) endpoint.port += (place_.first_choice + pipeline) % place_.ports;
  const bool known = resolver_.Find(endpoint).has_value();
  if (const std::optional<Duration> running = resolver_.LookingUpFor(endpoint)) {
    // If the caller polls seldom, each answer is stale when it is seen and a new look-up begins.
    const Instant now = Reactor::Now();
    if (!look_up_began_) look_up_began_ = now - *running;
    if (!known || now - *look_up_began_ < kLookUpPatience) {
      look_up_alarm_.SetNoLaterThan(now + kLookUpPoll);
      return std::nullopt;
    }
  }
  look_up_began_.reset();
  // Again, since the look-up may have ended in between.
  const std::optional<Address> address = resolver_.Find(endpoint);
  return address ? ConnectTo(*address, settings_.is_timed) : -1;
}

void Remote::NoteBroken(std::string refusal) {
  const Instant now = Reactor::Now();
  refusal_ = std::move(refusal);
  speed_.NoteBroken(now);
  down_until_ = now + kReconnectPause;
  multiplexes_ = true;
}

Remotes::Remotes(Reactor& reactor, RemoteSettings settings)
    : reactor_(reactor),
      settings_(std::move(settings)),
      first_choice_(NextFirstChoice()),
      current_(std::random_device()()),
      seeds_(std::random_device()()) {}

Remote* Remotes::Find(std::optional<HostAndPort> address) {
  return !address || address->host.empty() ? nullptr : &FindOrAdd(*address, 0);
}

bool Remotes::AddServer(std::optional<HostAndPort> first, int64_t shards,
                        std::vector<Remote*>& listed) {
  if (Find(first) == nullptr || shards < 1 || shards > kShardsMax ||
      first->port + shards - 1 > UINT16_MAX) {
    return false;
  }
  Remote& server = FindOrAdd(*first, static_cast<uint16_t>(shards));
  for (int64_t i = 0; i < shards; ++i) {
    listed.push_back(&FindOrAdd({first->host, static_cast<uint16_t>(first->port + i)}, 0));
    listed.back()->SetServer(server);
  }
  return true;
}

bool Remotes::AddSeed(std::optional<HostAndPort> address) {
  if (!address || address->host.empty()) return false;
  Remote::Place place{.endpoint = {std::string(address->host), address->port}, .is_seed = true};
  seeds_.all.push_back(&all_.emplace_back(reactor_, *this, settings_, resolver_, std::move(place),
                                          static_cast<uint32_t>(all_.size())));
  return true;
}

void Remotes::SetCluster(int64_t tag) {
  const int64_t before = std::exchange(settings_.cluster, tag);
  if (before == 0 || before == tag) return;
  for (const auto& [place, remote] : by_place_) remote->ReconnectSoon();
}

void Remotes::ReadClocks(Instant now, Duration interval) {
  if (!settings_.sets_deadlines || now - clocks_read_at_ < interval) return;
  clocks_read_at_ = now;
  for (Remote* shard : current_.all) shard->Preferred().ReadClock(now);
}

void Remotes::AfterFork() {
  resolver_ = Resolver();
  for (Remote& remote : all_) remote.AbandonConnections();
}

Remote& Remotes::FindOrAdd(HostAndPort address, uint16_t ports) {
  Remote*& remote = by_place_[{address.port, ports, std::string(address.host)}];
  if (remote == nullptr) {
    Remote::Place place{{std::string(address.host), address.port}, ports, first_choice_};
    remote = &all_.emplace_back(reactor_, *this, settings_, resolver_, std::move(place),
                                static_cast<uint32_t>(all_.size()));
  }
  return *remote;
}

}  // namespace gimbal::client
