#include "node/server/server.h"

#include <sched.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <barrier>
#include <future>
#include <numeric>
#include <thread>

#include "base/keyed_hash.h"
#include "base/version.h"
#include "node/monitor/process_usage.h"
#include "node/monitor/server_checkup.h"
#include "node/server/announcer.h"
#include "node/server/cpus.h"
#include "node/server/locked_code.h"

namespace gimbal {
namespace {

// For a scrape and a probe at once, beside a few connections that say nothing.
constexpr size_t kHttpThreads = 4;

// A server that was killed may keep its ports until it has given all its memory back.
absl::Status AwaitPredecessor(const ServerOptions& options) {
  const auto deadline = std::chrono::steady_clock::now() + 5s;
  std::vector<uint16_t> ports(ServerPortCount(options.threads));
  std::iota(ports.begin(), ports.end(), options.identity.port);
  if (options.gateway.port != 0) ports.push_back(options.gateway.port);
  for (size_t i = 0; i < ports.size();) {
    absl::Status status = Socket::Listen(options.identity.Bound(ports[i])).status();
    if (!absl::IsAlreadyExists(status)) {
      ++i;
    } else if (std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(10ms);
    } else {
      return status;
    }
  }
  return absl::OkStatus();
}

absl::Status CheckCpus(const ServerOptions& options) {
  if (!options.cpus.empty() && options.cpus.size() != options.threads) {
    return absl::InvalidArgumentError(
        fmt::format("--cpus must name one CPU for each of the {} threads", options.threads));
  }
  const std::vector<int> usable = UsableCpus();
  for (const int cpu : options.cpus) {
    if (!std::ranges::binary_search(usable, cpu)) {
      return absl::InvalidArgumentError(fmt::format("--cpus: cannot run on CPU {}", cpu));
    }
  }
  return absl::OkStatus();
}

SpareCore FindSpareCore(const ServerOptions& options) {
  if (CountCores() <= options.threads) return SpareCore::kNone;
  return options.cpus.empty() ? SpareCore::kShared : SpareCore::kReserved;
}

// Without a spare core the pager may not run when the budget needs pages back, so it keeps none.
PagerOptions PagingWith(SpareCore spare) {
  return {.has_own_cpu = spare == SpareCore::kReserved,
          .keeps_freed_for = spare == SpareCore::kNone ? 0s : 10s};
}

// Threads inherit this, and the shards then move to their own CPUs.
void LeaveCpusToShards(const std::vector<int>& shard_cpus) {
  cpu_set_t rest{};
  sched_getaffinity(0, sizeof rest, &rest);
  for (const int cpu : shard_cpus) CPU_CLR(cpu, &rest);
  if (CPU_COUNT(&rest) > 0) sched_setaffinity(0, sizeof rest, &rest);
}

void MoveToCpu(int cpu) {
  cpu_set_t only{};
  CPU_SET(cpu, &only);
  sched_setaffinity(0, sizeof only, &only);
}

absl::StatusOr<ShardThread::Setup> PrepareShard(const ServerOptions& options,
                                                const ServerInfo& info, uint16_t index) {
  auto clients = Socket::Bind(options.identity.Bound(info.ClientPort(index)));
  if (!clients.ok()) return clients.status();
  auto peers = Socket::Bind(options.identity.Bound(info.PeerPort(index)));
  if (!peers.ok()) return peers.status();

  const std::vector<Endpoint> coordinators = options.CoordinatorsPeerPorts();
  return ShardThread::Setup{
      .shard = {.server = info,
                .index = index,
                .coordinators = CoordinatorDirectory::SizeFor(coordinators),
                .users = options.identity.credentials.users.value_or(Users()),
                .scripts_are_off = options.identity.credentials.scripts_are_off},
      .credentials = options.identity.credentials,
      .listeners = {.primary = *std::move(clients), .backup = *std::move(peers)},
      .coordinators = coordinators,
      .witness = options.witness};
}

// Shakes hands with itself, as a client would that trusts the same authority and dials `host`.
absl::Status CheckAsAClient(const TlsContext& tls, const std::string& host) {
  if (!tls.enabled()) return absl::OkStatus();
  const std::unique_ptr<TlsSession> client = tls.Dial(host);
  const std::unique_ptr<TlsSession> server = tls.Accept();
  const auto pass = [](TlsSession& from, TlsSession& to) {
    std::string nothing;
    std::string wire;
    return from.Encrypt(nothing, wire) && !wire.empty() &&
           to.Decrypt(wire, [](std::string_view) {});
  };
  while (!client->Established() && pass(*client, *server) && pass(*server, *client)) continue;
  if (client->Established()) return absl::OkStatus();
  return absl::InvalidArgumentError("clients of " + host +
                                    " would refuse --tls-cert: " + client->error());
}

// With the wrong authority a new server cannot join, and says so. But peers do not check names.
absl::Status CheckNameInCertificate(const Identity& identity) {
  const TlsContext& tls = identity.credentials.tls;
  const std::string& host =
      identity.announced.host.empty() ? identity.host : identity.announced.host;
  return CheckAsAClient(tls, "").ok() ? CheckAsAClient(tls, host) : absl::OkStatus();
}

// Until the result is destroyed.
std::jthread AnnounceLoading(const ServerOptions& options, const ServerInfo& info) {
  if (options.data_dir.empty()) return {};
  return std::jthread([options, info](const std::stop_token& stop) {
    // The number after the shards' is the witness's.
    const Announcement loading{
        {info.id, static_cast<uint16_t>(info.shards + 1)}, LoadNotice{info.name}, 20ms};
    // An empty folder has been loaded by then.
    std::this_thread::sleep_for(loading.interval);
    if (stop.stop_requested()) return;
    loading.Make(options.CoordinatorsPeerPorts(), options.identity.credentials,
                 [&] { return !stop.stop_requested(); });
  });
}

ServerInfo NewIncarnation(const ServerOptions& options) {
  ServerInfo info{.id = options.witness ? options.witness->server() : ServerId{DrawIncarnation()},
                  .name = options.identity.name,
                  .host = options.identity.host,
                  .zone = options.zone,
                  .port = options.identity.port,
                  .shards = options.threads,
                  .memory_budget = options.memory_bytes,
                  .version = std::string(ProgramVersion()),
                  .announced = options.identity.announced,
                  .has_tls = options.identity.credentials.tls.enabled()};
  info.gateway = options.gateway.AddressForClients(info);
  return info;
}

absl::Status ExplainFailedLoad(const absl::Status& failure, const ServerOptions& options) {
  if (absl::IsResourceExhausted(failure)) {
    return absl::ResourceExhaustedError(fmt::format(
        "the data in {} does not fit in --memory of {} MiB. The files are unchanged: start the "
        "server with more memory, and drain it before you give it less",
        options.data_dir, options.memory_bytes >> 20));
  }
  return absl::FailedPreconditionError(std::string(failure.message()) +
                                       ". The files are unchanged");
}

}  // namespace

std::vector<Endpoint> ServerOptions::CoordinatorsPeerPorts() const {
  std::vector<Endpoint> all = coordinators;
  for (Endpoint& coordinator : all) coordinator.port = CoordinatorPeerPort(coordinator.port);
  return all;
}

absl::StatusOr<std::unique_ptr<Server>> Server::Start(const ServerOptions& options) {
  absl::Status valid = options.identity.Check(ServerPortCount(options.threads));
  valid.Update(CheckCpus(options));
  valid.Update(options.gateway.Check(options.identity, ServerPortCount(options.threads)));
  valid.Update(CheckNameInCertificate(options.identity));
  if (!valid.ok()) return valid;
  KeyedHash::SetSecret({DrawIncarnation(), DrawIncarnation()});
  if (absl::Status free = AwaitPredecessor(options); !free.ok()) return free;
  const SpareCore spare = FindSpareCore(options);
  if (spare == SpareCore::kNone) {
    spdlog::info("the shards leave no core to spare, so moves will be slower");
  }
  const size_t spare_cores = spare == SpareCore::kNone ? 0 : CountCores() - options.threads;
  LeaveCpusToShards(options.cpus);
  const size_t descriptors = RaiseDescriptorLimit();
  if (!LockCodeInMemory()) spdlog::info("not all code is locked in memory: raise ulimit -l to 64M");

  const ServerInfo info = NewIncarnation(options);
  // Every port is taken before any shard speaks: a second copy of a running server must fail
  // without the coordinator taking it for a restart.
  std::vector<ShardThread::Setup> setups;
  const auto group = std::make_shared<ShardGroup>(info.shards);
  group->node_state()->peer_secret = options.identity.credentials.peer_secret;
  group->node_state()->measure_process = MeasureProcess;
  const auto spread = std::make_shared<ClientSpread>(info.shards);
  for (uint16_t index = 0; index < info.shards; ++index) {
    auto setup = PrepareShard(options, info, index);
    if (!setup.ok()) return setup.status();
    setup->shard.group = group;
    if (options.gateway.port != 0) {
      setup->shard.client_memory_shares = ServerGateway::MemorySharesOfShards(info.shards);
    }
    setup->listeners.spread = spread;
    // Shards that polled on every core would leave none for the threads that fault memory in.
    const bool must_sleep = options.busy_poll == BusyPoll::kAuto && spare == SpareCore::kNone;
    setup->shard.busy_poll = must_sleep ? BusyPoll::kOff : options.busy_poll;
    setups.push_back(*std::move(setup));
  }
  auto http = HttpServer::Listen(options.identity, info.HttpPort(), kHttpThreads);
  if (!http.ok()) return http.status();

  auto bulk = Socket::Listen(options.identity.Bound(info.BulkPort()));
  if (!bulk.ok()) return bulk.status();

  spdlog::info("serving at {}:{} as incarnation {:016x}: {} threads, {} MiB, {} descriptors",
               info.host, info.port, static_cast<uint64_t>(info.id), info.shards,
               info.memory_budget >> 20, descriptors);
  auto server = std::make_unique<Server>(
      info, *std::move(bulk), options.identity.credentials.ForPeers(), spare, spare_cores);
  if (absl::Status opened = server->OpenDisks(options.data_dir, setups); !opened.ok()) {
    return opened;
  }
  if (options.gateway.port != 0) {
    auto bound = Socket::Bind(options.identity.Bound(options.gateway.port));
    if (!bound.ok()) return bound.status();
    server->gateway_ = std::make_unique<ServerGateway>(
        options.gateway, spare, *std::move(bound), info, options.identity.credentials,
        *group->node_state(), spread, server->pool_, server->handshaker_);
    setups.front().on_map = std::bind_front(&ServerGateway::FollowMap, server->gateway_.get());
    for (auto& setup : setups) setup.gateway = server->gateway_->GuestOf(setup.shard.index);
  }
  server->credentials_ = options.identity.credentials;
  server->host_ = info.AddressForClients().host;
  server->http_ = *std::move(http);
  AddMonitorRoutes(*server->http_, std::bind_front(&Server::CheckUp, server.get(), info.name));
  server->http_->Start();
  server->announcer_ = AnnounceLoading(options, info);
  const absl::Status loaded = server->StartShards(std::move(setups), options.cpus);
  server->announcer_.request_stop();
  if (!loaded.ok()) return ExplainFailedLoad(loaded, options);
  return server;
}

absl::Status Server::OpenDisks(const std::string& path, std::span<ShardThread::Setup> setups) {
  if (path.empty()) return absl::OkStatus();
  auto dir = DataDir::Open(path, setups.size());
  if (!dir.ok()) return dir.status();
  data_dir_ = *std::move(dir);
  const auto joint_load = std::make_shared<JointLoad>(std::ssize(setups));
  for (ShardThread::Setup& setup : setups) {
    setup.disk =
        std::make_unique<DiskThread>(data_dir_.shard_folders[setup.shard.index], joint_load);
  }
  return absl::OkStatus();
}

// The shards load their folders side by side, each on its own CPU. None speaks to a peer or
// writes a file until all have loaded, so a start that fails changes nothing.
absl::Status Server::StartShards(std::vector<ShardThread::Setup> setups,
                                 const std::vector<int>& cpus) {
  std::vector<std::future<std::unique_ptr<ShardThread>>> starting;
  std::vector<absl::Status> steps(setups.size());
  absl::Status all;
  std::barrier step_done(std::ssize(setups), [&]() noexcept {
    for (const absl::Status& step : steps) all.Update(step);
  });
  for (ShardThread::Setup& setup : setups) {
    setup.await_all = [&, index = setup.shard.index](const absl::Status& step) {
      steps[index] = step;
      step_done.arrive_and_wait();
      return all.ok();
    };
    starting.push_back(std::async(std::launch::async, [&] {
      if (!cpus.empty()) MoveToCpu(cpus[setup.shard.index]);
      return std::make_unique<ShardThread>(std::move(setup), pool_, resolver_, relay_, handshaker_);
    }));
  }
  for (auto& shard : starting) shards_.push_back(shard.get());
  loaded_ = all.ok();
  return all;
}

Server::Server(const ServerInfo& info, Socket bulk_listener, const PeerSecurity& security,
               SpareCore spare, size_t spare_cores)
    : pool_(info.memory_budget, MemoryPool::Backing::kMapped, PagingWith(spare)),
      relay_(info, std::move(bulk_listener), security, resolver_, spare),
      handshaker_(security.tls, spare_cores, pool_) {}

absl::StatusOr<Checkup> Server::CheckUp(const std::string& name) const {
  if (!loaded_) return CheckUpServer(name, pool_, {});
  const auto deadline = std::chrono::steady_clock::now() + kCheckupWaitMax;
  std::vector<Vitals> vitals;
  for (const auto& shard : shards_) {
    std::future<Vitals> answer = shard->AskForVitals();
    if (answer.wait_until(deadline) != std::future_status::ready) {
      return absl::UnavailableError(fmt::format("shard {} does not answer", vitals.size()));
    }
    vitals.push_back(answer.get());
  }
  Checkup checkup = CheckUpServer(name, pool_, vitals);
  handshaker_.AddMetrics(checkup.metrics);
  if (std::optional<std::string> trouble; gateway_ != nullptr) {
    const absl::Status added = gateway_->port().AddMetrics("gateway", checkup.metrics, trouble);
    if (!added.ok()) return added;
  }
  return checkup;
}

absl::Status Server::ReloadCredentials() {
  if (const TlsContext trial(credentials_.files.tls); trial.error().empty()) {
    if (absl::Status usable = CheckAsAClient(trial, host_); !usable.ok()) return usable;
  }
  if (absl::Status reloaded = credentials_.Reload(); !reloaded.ok()) return reloaded;
  for (const auto& shard : shards_) shard->SetUsers(credentials_.users.value_or(Users()));
  if (gateway_ != nullptr) gateway_->port().SetUsers(credentials_.users.value_or(Users()));
  // A thread runs what is posted to it in order, so an answer shows that it has the users.
  CheckUp("").IgnoreError();
  return absl::OkStatus();
}

void Server::Leave(bool to_restart) {
  for (const auto& shard : shards_) shard->AskToLeave(to_restart);
}

bool Server::IsToldToRestart() const {
  return std::ranges::any_of(shards_, &ShardThread::IsToldToRestart);
}

bool Server::HasLeft() {
  if (!stopped_ && std::ranges::all_of(shards_, &ShardThread::MayStop)) {
    stopped_ = true;
    for (const auto& shard : shards_) shard->StopToLeave();
    if (gateway_ != nullptr) gateway_->port().HandOver();
  }
  return std::ranges::all_of(shards_, &ShardThread::MayExit) &&
         (gateway_ == nullptr || gateway_->port().HasLeft());
}

Server::~Server() {
  http_.reset();
  if (gateway_ != nullptr) gateway_->port().Stop();
  relay_.StopThread();
  for (const auto& shard : shards_) shard->Stop();
  bool saved = loaded_;
  for (const auto& shard : shards_) saved = shard->AwaitEnd() && saved;
  if (saved) spdlog::info(kSavedEverything);
}

}  // namespace gimbal
