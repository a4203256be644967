#include "node/proxy/proxy.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <thread>
#include <utility>

#include "base/keyed_hash.h"
#include "node/proxy/unix_listener.h"

namespace gimbal {
namespace {

// One for clients, and the next for HTTP.
constexpr int kPorts = 2;
constexpr size_t kHttpThreads = 2;
// Frees the connections of a client machine that has vanished.
constexpr Duration kSilenceMax = 120s;
constexpr Duration kFirstContactWithin = 1s;
// What the library and a session hold for one small request, at most.
constexpr size_t kBytesPerRequest = 8192;

gateway::Worker::Setup SetupFor(const ProxyOptions& options) {
  const Identity& identity = options.identity;
  gateway::Worker::Setup setup{
      .self = {.id = ServerId{DrawIncarnation()},
               .name = identity.name,
               .host = identity.host,
               .port = identity.port,
               .memory_budget = options.memory_bytes,
               .announced = identity.announced,
               .has_tls = identity.credentials.tls.enabled()},
      .cluster = {.login = options.login,
                  .timeout = options.timeouts.request,
                  .requests_max = options.memory_bytes / options.threads / kBytesPerRequest,
                  .large_apart = true,
                  .looks_up_ahead = true},
      .timeouts = options.timeouts,
      .users = identity.credentials.users.value_or(Users()),
      .scripts_are_off = identity.credentials.scripts_are_off,
      .workers = options.threads};
  setup.cluster.zone = options.zone;
  for (const Endpoint& server : options.servers) setup.cluster.seeds.push_back(server.ToString());
  return setup;
}

void AddMetrics(const gateway::Worker::Vitals& vitals, const Metrics::Labels& thread,
                Metrics& metrics) {
  const auto add = [&](const char* name, const char* help, const auto& value) {
    metrics.Add(std::string("proxy_") + name, help, value, thread);
  };
  add("connections", "Open connections of clients.", vitals.connections);
  add("commands_total", "Commands that clients have sent.", vitals.traffic.commands);
  add("read_seconds",
      "From a read's arrival to its result, for each key of an MGET that spans slots.",
      vitals.traffic.reads);
  add("write_seconds", "The same for every other request to the cluster.", vitals.traffic.writes);
  add("late_total", "Requests and keys that were given up with TRYAGAIN.", vitals.traffic.late);
  add("uncertain_total", "Writes that were given up with UNCERTAIN.", vitals.traffic.uncertain);
  add("requests_in_flight", "Requests that the cluster has yet to answer.", vitals.unfinished);
  add("redirects_total", "MOVED replies that were followed.", vitals.cluster.redirects);
  add("retries_total", "Attempts that failed and were repeated.", vitals.cluster.retries);
  add("hedges_total", "Late requests that were also sent to another server.",
      vitals.cluster.hedges);
  add("map_loads_total", "Times that the cluster's map was asked for.", vitals.cluster.map_loads);
  add("client_bytes", "Memory that clients' connections hold.",
      vitals.memory.fixed_bytes + vitals.memory.buffered_bytes);
  add("clients_evicted_total", "Connections that were closed for the memory that they held.",
      vitals.memory.evicted);
  add("clients_refused_total", "Connections for which there was no memory.", vitals.memory.refused);
}

}  // namespace

absl::StatusOr<std::unique_ptr<Proxy>> Proxy::Start(const ProxyOptions& options) {
  const Identity& identity = options.identity;
  if (absl::Status valid = identity.Check(kPorts); !valid.ok()) return valid;
  KeyedHash::SetSecret({DrawIncarnation(), DrawIncarnation()});
  RaiseDescriptorLimit();
  auto listener = Socket::Listen(identity.Bound(identity.port));
  if (!listener.ok()) return listener.status();
  auto http = HttpServer::Listen(identity, identity.port + 1, kHttpThreads);
  if (!http.ok()) return http.status();

  auto proxy = std::make_unique<Proxy>(options);
  proxy->AcceptFrom(*std::move(listener), /*is_local=*/false);
  if (!options.socket_path.empty()) {
    auto local = ListenAtPath(options.socket_path);
    if (!local.ok()) return local.status();
    proxy->socket_path_ = options.socket_path;
    proxy->AcceptFrom(*std::move(local), /*is_local=*/true);
  }
  for (const auto& worker : proxy->workers_) worker->Start();
  proxy->http_ = *std::move(http);
  AddMonitorRoutes(*proxy->http_, std::bind_front(&Proxy::CheckUp, proxy.get()));
  proxy->http_->Start();
  spdlog::info("serving at {}:{} with {} threads", identity.host, identity.port, options.threads);
  proxy->ReportFirstContact();
  return proxy;
}

Proxy::Proxy(const ProxyOptions& options)
    : name_(options.identity.name),
      credentials_(options.identity.credentials),
      pool_(options.memory_bytes, MemoryPool::Backing::kMapped),
      handshaker_(credentials_.tls, options.threads, pool_) {
  const gateway::Worker::Setup setup = SetupFor(options);
  for (size_t i = 0; i < setup.workers; ++i) {
    workers_.push_back(std::make_unique<gateway::Worker>(setup, pool_));
  }
}

Proxy::~Proxy() {
  http_.reset();
  for (const auto& worker : workers_) worker->Stop();
  if (!socket_path_.empty()) unlink(socket_path_.c_str());
}

void Proxy::AcceptFrom(Socket listener, bool is_local) {
  acceptors_.emplace_back(workers_.front()->loop(), std::move(listener),
                          [this, is_local](Socket socket) {
                            if (is_local)
                              return Deal({std::move(socket), nullptr, SystemClock().Now()});
                            socket.GiveUpAfter(kSilenceMax);
                            handshaker_.Add(std::move(socket), std::bind_front(&Proxy::Deal, this));
                          });
}

void Proxy::Deal(Newcomer newcomer) {
  workers_[next_worker_++ % workers_.size()]->Adopt(std::move(newcomer));
}

// A sidecar may start before its cluster, so a wrong address or password is no reason to exit.
void Proxy::ReportFirstContact() const {
  const auto deadline = std::chrono::steady_clock::now() + kFirstContactWithin;
  while (const auto trouble = workers_.front()->AskForVitals().get().trouble) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return spdlog::warn("no server has given the cluster's map yet: {}", *trouble);
    }
    std::this_thread::sleep_for(10ms);
  }
  spdlog::info("it has the cluster's map");
}

absl::StatusOr<Checkup> Proxy::CheckUp() const {
  Checkup checkup{.serving = "serving", .readiness = "", .metrics = Metrics("proxy", name_)};
  const auto deadline = std::chrono::steady_clock::now() + kCheckupWaitMax;
  for (size_t i = 0; i < workers_.size(); ++i) {
    std::future<gateway::Worker::Vitals> answer = workers_[i]->AskForVitals();
    if (answer.wait_until(deadline) != std::future_status::ready) {
      return absl::UnavailableError(fmt::format("thread {} does not answer", i));
    }
    const gateway::Worker::Vitals vitals = answer.get();
    AddMetrics(vitals, {{"thread", std::to_string(i)}}, checkup.metrics);
    if (vitals.trouble) {
      checkup.serving = absl::UnavailableError("no map of the cluster yet: " + *vitals.trouble);
    }
  }
  handshaker_.AddMetrics(checkup.metrics);
  if (leaving_) checkup.serving = absl::UnavailableError("stopping");
  checkup.readiness = checkup.serving;
  return checkup;
}

absl::Status Proxy::ReloadCredentials() {
  if (absl::Status reloaded = credentials_.Reload(); !reloaded.ok()) return reloaded;
  for (const auto& worker : workers_) worker->SetUsers(credentials_.users.value_or(Users()));
  // A worker runs what is posted to it in order, so an answer shows that it has the users.
  CheckUp().IgnoreError();
  return absl::OkStatus();
}

void Proxy::Leave() {
  leaving_ = true;
  for (const auto& worker : workers_) worker->Leave();
}

bool Proxy::HasLeft() const { return std::ranges::all_of(workers_, &gateway::Worker::HasLeft); }

}  // namespace gimbal
