#include "client/link/remote.h"

#include <algorithm>

#include "client/link/gap.h"

namespace gimbal::client {
namespace {

// A paused server holds on to what it was sent; this bounds what that costs the client.
constexpr size_t kPipelineDepthMax = 16 * 1024;
constexpr size_t kPipelinesComparedMax = 64;
// A connect() takes tens of microseconds. Dozens in a row would hold up the caller's requests.
constexpr Duration kOpeningInterval = 1ms;
constexpr Duration kReconnectPause = 50ms;
// No server has more threads. A map that says so must not make the client allocate without end.
constexpr int64_t kPortsMax = 1024;
constexpr std::string_view kAsking = "*1\r\n$6\r\nASKING\r\n";

}  // namespace

Remote::Remote(Environment& environment, Remotes& all, Place place, uint32_t id)
    : id_(id),
      environment_(environment),
      all_(all),
      place_(std::move(place)),
      opening_(environment, [this] { OpenNext(); }),
      closing_(environment, [this] { ForEachPipeline(&Pipeline::CloseIfIdle); }),
      reconnecting_(environment, [this] { AbandonConnections(); }) {}

void Remote::Describe(uint16_t ports, std::string_view zone, bool is_near) {
  zone_ = zone;
  place_.ports = ports;
  is_near_ = is_near;
  is_home_ = address() == all_.settings().home;
}

void Remote::NoteRedirectToItself(Instant now) {
  // Shards learn of a new map at different moments, so a short run of redirects proves nothing.
  constexpr Duration kRunMin = 500ms;
  constexpr Duration kRunMax = 60s;
  if (!first_loop_at_ || now - *first_loop_at_ > kRunMax) first_loop_at_ = now;
  if (now - *first_loop_at_ < kRunMin) return;
  first_loop_at_.reset();
  ReconnectSoon();
}

Pipeline::Takes Remote::MainConnectionsTake() const {
  const RemoteSettings& settings = all_.settings();
  if (!settings.multiplexes || IsSeed()) return Pipeline::Takes::kAllInOrder;
  return settings.large_apart ? Pipeline::Takes::kSmall : Pipeline::Takes::kAll;
}

void Remote::Open() {
  if (!pipelines_.empty()) return;
  const size_t count = IsSeed() ? 1 : std::max<size_t>(all_.settings().connections, 1);
  for (size_t i = 0; i < count; ++i) {
    pipelines_.push_back(std::make_unique<Pipeline>(environment_, *this, MainConnectionsTake()));
  }
  OpenNext();
  all_.ReviewTracks();
}

void Remote::OpenNext() {
  pipelines_[opened_++]->Open();
  if (opened_ < pipelines_.size()) opening_.Set(environment_.now() + kOpeningInterval);
}

void Remote::AbandonConnections() { ForEachPipeline(&Pipeline::Abandon); }

void Remote::ForEachPipeline(void (Pipeline::*action)()) {
  for (const auto& pipeline : pipelines_) (*pipeline.*action)();
  if (large_ != nullptr) (*large_.*action)();
  if (keyless_ != nullptr) (*keyless_.*action)();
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

bool Remote::Send(FirstAttempt& read, uint64_t batch, Instant now) {
  if (now < down_until_) return false;
  if (pipelines_.empty()) Open();
  Pipeline& pipeline = PipelineFor(batch);
  if (pipeline.depth() >= kPipelineDepthMax || pipeline.IsClogged()) return false;
  pipeline.Send(read, now);
  return true;
}

Pipeline& Remote::PipelineFor(const Request& request) {
  using enum Pipeline::Takes;
  const auto extra = [&](std::unique_ptr<Pipeline>& pipeline, Pipeline::Takes takes) -> Pipeline& {
    if (pipeline == nullptr) pipeline = std::make_unique<Pipeline>(environment_, *this, takes);
    return *pipeline;
  };
  if (request.verb == Verb::kAskServer && MainConnectionsTake() != kAllInOrder)
    return extra(keyless_, kAllInOrder);
  if (request.is_large && MainConnectionsTake() == kSmall) return extra(large_, kLarge);
  return PipelineFor(request.batch);
}

Pipeline& Remote::PipelineFor(uint64_t batch) {
  return std::exchange(batch_, batch) == batch ? *pipelines_[current_] : PickLeastStuck();
}

void Remote::Probe(Instant now) {
  if (now < down_until_) return;
  Open();
  pipelines_[current_]->SendPing(now);
  speed_.NoteProbeSent(now);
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

Duration Remote::Gap() const {
  if (!all_.settings().carries_many || is_home_) return {};
  static const bool kNoQueueGap = getenv("K_NOQGAP");
  if (kNoQueueGap) return all_.least_gap();
  return std::max(all_.least_gap(),
                  GapBetweenPackets(all_.queueing().usual(), all_.current().size()));
}

Stream::Target Remote::Target() const {
  const RemoteSettings& settings = all_.settings();
  return {.host = place_.host,
          .port = place_.port,
          .address = place_.seed_address.value_or(0),
          .tls_ca_file = settings.tls_ca_file,
          .is_timed = settings.is_timed,
          // A stock client cannot repeat the writes of a connection that it has given up.
          .leaves_dead_paths = settings.sets_deadlines};
}

std::string Remote::WhyBroken(bool had_sent) const {
  if (!refusal_.empty()) return address() + ": " + refusal_;
  return had_sent ? "the connection to " + address() + " broke"
                  : address() + " could not be reached";
}

std::string Remote::WhyNotSent(Instant since) const {
  return since < down_until_ ? WhyBroken(false) : "too many requests wait for " + address();
}

void Remote::NoteBroken(std::string refusal) {
  const Instant now = environment_.now();
  refusal_ = std::move(refusal);
  speed_.NoteBroken(now);
  down_until_ = now + kReconnectPause;
}

void Remote::NoteWhetherItKnowsTracks(bool knows) {
  if (std::exchange(knows_tracks_, knows) != knows) all_.ReviewTracks();
}

Remotes::Remotes(Environment& environment, RemoteSettings settings)
    : environment_(environment),
      settings_(std::move(settings)),
      time_(environment.wall_now(), environment.now()) {}

Remote& Remotes::Add(Remote::Place place) {
  return all_.emplace_back(environment_, *this, std::move(place),
                           static_cast<uint32_t>(all_.size()));
}

Remote* Remotes::Find(std::optional<HostAndPort> address) {
  if (!address || address->host.empty()) return nullptr;
  Remote*& remote = by_address_[{address->port, std::string(address->host)}];
  // A server may have come back with fewer ports.
  if (remote == nullptr || address->port >= remote->place().port + remote->place().ports) {
    remote = &Add({std::string(address->host), address->port});
  }
  return remote;
}

Remote* Remotes::AddServer(std::optional<HostAndPort> first, int64_t ports, std::string_view zone,
                           bool is_near) {
  Remote* server = Find(first);
  if (server == nullptr || ports < 1 || ports > kPortsMax || first->port + ports - 1 > UINT16_MAX) {
    return nullptr;
  }
  const std::string host(first->host);
  if (server->place().port != first->port) server = &Add({host, first->port});
  server->Describe(settings_.multiplexes ? static_cast<uint16_t>(ports) : 1, zone, is_near);
  for (uint16_t i = 0; i < server->place().ports; ++i)
    by_address_[{first->port + i, host}] = server;
  return server;
}

void Remotes::SetCurrent(std::vector<Remote*> servers) {
  std::vector<bool> stays(all_.size());
  expects_names_ = false;
  for (const Remote* server : servers) {
    stays[server->id()] = true;
    if (settings_.looks_up_ahead) expects_names_ |= environment_.LookUpAhead(server->place().host);
  }
  for (Remote* server : std::exchange(current_, std::move(servers))) {
    if (!stays[server->id()] && settings_.multiplexes) server->CloseIdleSoon();
  }
  ReviewTracks();
}

void Remotes::ReviewTracks() {
  all_know_tracks_ = settings_.carries_many && !current_.empty() &&
                     std::ranges::none_of(current_, &Remote::MayLackTracks);
}

bool Remotes::AddSeed(std::optional<HostAndPort> address) {
  if (!address || address->host.empty()) return false;
  seeds_.push_back(&Add({std::string(address->host), address->port, 1, 0}));
  addresses_of_seed_.push_back(1);
  return true;
}

const std::vector<Remote*>& Remotes::Seeds() {
  for (size_t seed = 0; seed < addresses_of_seed_.size(); ++seed) {
    Remote::Place place = seeds_[seed]->place();
    for (const size_t count = environment_.CountAddresses(place.host);
         addresses_of_seed_[seed] < count;) {
      place.seed_address = addresses_of_seed_[seed]++;
      seeds_.push_back(&Add(place));
    }
  }
  return seeds_;
}

void Remotes::SetCluster(int64_t tag, MapRun maps, bool is_another) {
  settings_.cluster = tag;
  settings_.maps = maps;
  if (!is_another) return;
  ++cluster_changes_;
  for (Remote& remote : all_) {
    if (!remote.IsSeed()) remote.ReconnectSoon();
  }
}

void Remotes::AfterFork() {
  for (Remote& remote : all_) remote.AbandonConnections();
}

}  // namespace gimbal::client
