#pragma once

#include <absl/status/status.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/worker.h"
#include "node/server/handshaker.h"

namespace gimbal {

// A gateway's threads, and the ports at which clients reach them. A server has one beside its
// shards, and a proxy has nothing else. See docs/clients.md. Any thread may use it.
class GatewayPort {
 public:
  // The setup of a gateway that tells its clients that it is `self`. Its requests and replies may
  // take about `memory_bytes`.
  static gateway::Worker::Setup SetupFor(ServerInfo self, size_t threads, size_t memory_bytes,
                                         const gateway::Timeouts& timeouts);

  // Its threads run at once. Whatever the handshaker has begun must end before this does.
  GatewayPort(gateway::Worker::Setup setup, MemoryPool& pool, Handshaker& handshaker);
  ~GatewayPort();

  // If they are guests, some thread must run each of them.
  gateway::Worker& worker(size_t index) { return *workers_[index]; }

  // `listener` must be listening. A Unix socket gets no TLS.
  void AcceptFrom(Socket listener, bool is_unix);
  // For a shard's passage.
  void Serve(Socket duct, ClientState client);
  void SetUsers(const Users& users);
  void SetPeers(const gateway::Peers& peers);

  // Adds each thread's figures, under names that begin with `prefix`. It fails if a thread does
  // not answer, and sets `trouble` if one has no map of the cluster.
  absl::Status AddMetrics(std::string_view prefix, Metrics& metrics,
                          std::optional<std::string>& trouble) const;
  std::optional<std::string> Trouble() const;

  // It takes no more connections, answers what it has read, and ends those that it has.
  void Leave();
  // The same, after it has let its clients go at moments that suit them. See gateway::Handover.
  void HandOver(bool restarts);
  bool HasLeft() const;
  // Returns when its threads have ended.
  void Stop();

 private:
  void Deal(Newcomer newcomer);

  Handshaker& handshaker_;
  std::vector<std::unique_ptr<gateway::Worker>> workers_;
  std::atomic<size_t> next_worker_ = 0;
};

}  // namespace gimbal
