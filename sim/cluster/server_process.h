#pragma once

#include <memory>
#include <vector>

#include "shard/shard.h"
#include "sim/world/process.h"

namespace gimbal::sim {

// The server's end of a client's connection, as the shard's loop drives it.
class Socket {
 public:
  virtual ~Socket() = default;
  // Takes the replies that the turn produced. False once the connection is closed.
  virtual bool Flush() = 0;
  virtual void OnServerCrash() = 0;
};

class ShardLoop : public Loop {
 public:
  ShardLoop(Process& process, const ShardOptions& options, MemoryPool& pool);
  ~ShardLoop() override;

  // Only while the process is alive.
  Shard& shard() { return *shard_; }
  void Accept(std::shared_ptr<Socket> socket) { sockets_.push_back(std::move(socket)); }
  void WantFlush() { flush_wanted_ = true; }

 private:
  void OnMessage(NodeId from, const Message& message) override;
  Instant EndTurn() override;
  void OnCrash() override;

  std::unique_ptr<Shard> shard_;
  std::vector<std::shared_ptr<Socket>> sockets_;
  bool flush_wanted_ = false;
};

// One incarnation of a server.
class ServerProcess : public Process {
 public:
  // `options.index` is ignored.
  ServerProcess(World& world, Host host, ShardOptions options);

  const ServerInfo& info() const { return info_; }
  const MemoryPool& pool() const { return pool_; }
  ShardLoop& loop(uint16_t shard) { return *loops_[shard]; }

 private:
  const ServerInfo info_;
  MemoryPool pool_;
  std::vector<std::unique_ptr<ShardLoop>> loops_;
};

}  // namespace gimbal::sim
