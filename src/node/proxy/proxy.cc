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
constexpr Duration kFirstContactWithin = 1s;

gateway::Worker::Setup SetupFor(const ProxyOptions& options) {
  const Identity& identity = options.identity;
  gateway::Worker::Setup setup =
      GatewayPort::SetupFor({.id = ServerId{DrawIncarnation()},
                             .name = identity.name,
                             .host = identity.host,
                             .port = identity.port,
                             .memory_budget = options.memory_bytes,
                             .announced = identity.announced,
                             .has_tls = identity.credentials.tls.enabled()},
                            options.threads, options.memory_bytes, options.timeouts);
  setup.cluster.login = options.login;
  setup.cluster.zone = options.zone;
  for (const Endpoint& server : options.servers) setup.cluster.seeds.push_back(server.ToString());
  setup.users = identity.credentials.users.value_or(Users());
  setup.scripts_are_off = identity.credentials.scripts_are_off;
  return setup;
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
  proxy->gateway_->AcceptFrom(*std::move(listener), /*is_unix=*/false);
  if (!options.socket_path.empty()) {
    auto local = ListenAtPath(options.socket_path);
    if (!local.ok()) return local.status();
    proxy->socket_path_ = options.socket_path;
    proxy->gateway_->AcceptFrom(*std::move(local), /*is_unix=*/true);
  }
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
  gateway_.emplace(SetupFor(options), pool_, handshaker_);
}

Proxy::~Proxy() {
  http_.reset();
  gateway_->Stop();
  if (!socket_path_.empty()) unlink(socket_path_.c_str());
}

// A sidecar may start before its cluster, so a wrong address or password is no reason to exit.
void Proxy::ReportFirstContact() const {
  const auto deadline = std::chrono::steady_clock::now() + kFirstContactWithin;
  while (const auto trouble = gateway_->Trouble()) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return spdlog::warn("no server has given the cluster's map yet: {}", *trouble);
    }
    std::this_thread::sleep_for(10ms);
  }
  spdlog::info("it has the cluster's map");
}

absl::StatusOr<Checkup> Proxy::CheckUp() const {
  Checkup checkup{.serving = "serving", .readiness = "", .metrics = Metrics("proxy", name_)};
  std::optional<std::string> trouble;
  if (absl::Status added = gateway_->AddMetrics("proxy", checkup.metrics, trouble); !added.ok())
    return added;
  if (trouble) checkup.serving = absl::UnavailableError("no map of the cluster yet: " + *trouble);
  handshaker_.AddMetrics(checkup.metrics);
  if (leaving_) checkup.serving = absl::UnavailableError("stopping");
  checkup.readiness = checkup.serving;
  return checkup;
}

absl::Status Proxy::ReloadCredentials() {
  if (absl::Status reloaded = credentials_.Reload(); !reloaded.ok()) return reloaded;
  gateway_->SetUsers(credentials_.users.value_or(Users()));
  // A worker runs what is posted to it in order, so an answer shows that it has the users.
  CheckUp().IgnoreError();
  return absl::OkStatus();
}

void Proxy::Leave() {
  leaving_ = true;
  gateway_->Leave();
}

bool Proxy::HasLeft() const { return gateway_->HasLeft(); }

}  // namespace gimbal
