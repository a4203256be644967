#pragma once

#include <spdlog/spdlog.h>

#include <absl/status/statusor.h>

#include <atomic>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "io/net/resolver.h"
#include "node/identity.h"
#include "node/server/bulk_relay.h"
#include "node/server/cpus.h"
#include "node/server/data_dir.h"
#include "node/server/kept_memory.h"
#include "node/server/server_gateway.h"
#include "node/server/shard_thread.h"
#include "store/memory/memory_pool.h"

namespace gimbal {

class HttpServer;
struct Checkup;

struct ServerOptions {
  Identity identity{.port = 7000, .credentials = {.users = Users()}};
  std::string zone;
  std::vector<Endpoint> coordinators;
  uint16_t threads = 1;
  GatewayFlags gateway;
  uint64_t memory_bytes = uint64_t{4} << 30;
  // One for each shard; if empty, the kernel places them.
  std::vector<int> cpus;
  // Empty to keep the data only in memory.
  std::string data_dir;
  BusyPoll busy_poll = BusyPoll::kAuto;
  // Without one, its death is noticed only by its silence.
  std::shared_ptr<Witness> witness;

  // As far as that can be done without taking a port or a folder.
  absl::Status Check() const;
  std::vector<Endpoint> CoordinatorsPeerPorts() const;
  MemoryOwner OwnerOfMemory() const { return {identity.name, threads, data_dir}; }
};

// How many ports a server may use, from its --port up.
constexpr int ServerPortCount(int threads) { return 2 * threads + 2; }

// The last line in the log of a server that has stopped cleanly. `gimbal local down` looks for it.
inline constexpr std::string_view kSavedEverything = "it has saved everything, and exits";

// A running server: a new incarnation, which serves until it is destroyed.
class Server {
 public:
  static absl::StatusOr<std::unique_ptr<Server>> Start(const ServerOptions& options,
                                                       PassedFiles inherited = {});

  Server(const ServerInfo& info, Socket bulk_listener, const PeerSecurity& security,
         SpareCore spare, size_t spare_cores, bool keeps_memory);
  ~Server();

  // See Credentials::Reload(). When it returns, every shard has the new users.
  absl::Status ReloadCredentials();

  // Hands its tablets over. The caller then polls HasLeft(), which stops the shards once they all
  // may, and stays false for as long as exiting would lose a copy.
  void Leave(bool to_restart = false);
  bool HasLeft();
  // By `gimbal restart`, or because it has announced a restart.
  bool IsToldToRestart() const;

  // While it keeps its memory, a restart need not wait for other servers to copy it.
  bool keeps_memory() const { return keeps_memory_; }
  // Returns false if it is too late for that: it has stopped, and has no disk for its copies.
  bool ForgoMemory();
  // The least --memory with which the next process could take it over.
  uint64_t BudgetNeeded() const;
  size_t CountFilesToPassOn() const { return shards_.size() + listeners_.by_name.size(); }
  // Once it has left, and still keeps its memory. Afterwards it may only be destroyed.
  std::pair<KeptMemory, PassedFiles> PassOn();

 private:
  absl::Status OpenDisks(const std::string& path, std::span<ShardThread::Setup> setups);
  // Fails if some shard could not load its folder.
  absl::Status StartShards(std::vector<ShardThread::Setup> setups, const std::vector<int>& cpus);
  // Returns whether the shards' disks have all of their last state.
  bool StopThreads(bool leaves_memory);
  absl::StatusOr<Checkup> CheckUp(const std::string& name) const;

  Credentials credentials_;
  std::string host_;
  DataDir data_dir_;
  MemoryPool pool_;
  Resolver resolver_{[](const std::string& why) { spdlog::warn("{}", why); }};
  BulkRelay relay_;
  std::vector<std::unique_ptr<ShardThread>> shards_;
  std::unique_ptr<ServerGateway> gateway_;
  // It calls the shards and the gateway, so it must end before they are destroyed.
  Handshaker handshaker_;
  // From then on the HTTP threads may look at `shards_`.
  std::atomic<bool> loaded_ = false;
  bool stopped_ = false;
  bool keeps_memory_;
  // Clients that connect between two processes then wait, instead of being refused.
  PassedFiles listeners_;
  std::unique_ptr<HttpServer> http_;
  // It may still be looking a name up when the load has ended.
  std::jthread announcer_;
};

}  // namespace gimbal
