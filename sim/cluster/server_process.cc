#include "sim/cluster/server_process.h"

namespace gimbal::sim {

ShardLoop::ShardLoop(Process& process, const ShardOptions& options, MemoryPool& pool)
    : Loop(process, {options.server.id, options.index}),
      shard_(std::make_unique<Shard>(options, process, *this, pool)) {}

// Sessions must go before their shard, whoever else still holds their sockets.
ShardLoop::~ShardLoop() { ShardLoop::OnCrash(); }

void ShardLoop::OnMessage(NodeId from, const Message& message) { shard_->OnMessage(from, message); }

Instant ShardLoop::EndTurn() {
  shard_->EndTurn();
  if (shard_->HasWork()) {
    shard_->Work();
    shard_->EndTurn();
  }
  if (std::exchange(flush_wanted_, false)) {
    std::erase_if(sockets_, [](const auto& socket) { return !socket->Flush(); });
  }
  return shard_->HasWork() ? process().Now() : shard_->NextDeadline();
}

void ShardLoop::OnCrash() {
  for (const auto& socket : std::exchange(sockets_, {})) socket->OnServerCrash();
  shard_.reset();
}

ServerProcess::ServerProcess(World& world, Host host, ShardOptions options)
    : Process(world, host, options.server.name),
      info_(options.server),
      pool_(info_.memory_budget, MemoryPool::Backing::kHeap) {
  for (options.index = 0; options.index < info_.shards; ++options.index) {
    loops_.push_back(std::make_unique<ShardLoop>(*this, options, pool_));
  }
}

}  // namespace gimbal::sim
