#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "disk/scribe.h"
#include "shard/shard.h"
#include "sim/cluster/fake_folder.h"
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
  // `folder` is null on a server without a disk.
  ShardLoop(Process& process, const ShardOptions& options, MemoryPool& pool, FakeFolder* folder,
            size_t backlog_bytes);
  ~ShardLoop() override;

  // Only while the process is alive.
  Shard& shard() { return *shard_; }
  void Accept(std::shared_ptr<Socket> socket) { sockets_.push_back(std::move(socket)); }
  void WantFlush() { flush_wanted_ = true; }

 private:
  void OnMessage(NodeId from, const Message& message) override;
  Instant EndTurn() override;
  void OnCrash() override;

  // These stand for the bulk relay, which gets to each a little later while the shard goes on.
  void SendChunk(NodeId to, ListedChunk&& listed) override;
  bool Delegate(const std::shared_ptr<IndexBuild>& index) override;
  void Relay(Task job);

  // Stands for the disk's own thread.
  void WriteNowAndThen();

  FakeFolder* const folder_;
  BlockQueue blocks_;
  // A simulated shard has a disk to itself.
  Scribe::RoomsFound rooms_found_;
  std::optional<Scribe> scribe_;
  std::unique_ptr<Shard> shard_;
  std::vector<std::shared_ptr<Socket>> sockets_;
  std::deque<Task> relayed_;
  bool flush_wanted_ = false;
};

// One for each shard, or none.
using KeptMemory = std::vector<KeptPages>;

// One incarnation of a server.
class ServerProcess : public Process {
 public:
  // `options.index` is ignored.
  ServerProcess(World& world, Host host, ShardOptions options, Disk& disk, size_t backlog_bytes,
                KeptMemory inherited);

  // As on SIGTERM, or SIGUSR2. It goes on serving; the caller calls StopToLeave() once MayStop()
  // holds.
  void Terminate(bool to_restart = false);
  bool HasBeenTerminated() const { return terminated_; }
  bool MayStop();
  void StopToLeave();
  // It stopped because nobody could take its tablets, so the cluster may need its disk back.
  bool HasStoppedWithItsTablets() const { return left_with_tablets_; }
  bool HasLeftWithItsTablets() const { return left_with_tablets_ && !alive(); }
  // As /readyz says.
  bool IsReady();

  // As on a second signal: it seals everything, and exits once that is saved or the disk has been
  // given up on.
  void Stop();

  // What it has left to the next incarnation.
  KeptMemory& kept() { return kept_; }

  const ServerInfo& info() const { return info_; }
  const MemoryPool& pool() const { return pool_; }
  ShardLoop& loop(uint16_t shard) { return *loops_[shard]; }

 private:
  void ExitWhenEveryShard(bool (*is_done)(Shard&));
  void ExitToRestart();

  const ServerInfo info_;
  MemoryPool pool_;
  std::vector<std::unique_ptr<ShardLoop>> loops_;
  KeptMemory kept_;
  bool terminated_ = false;
  bool restarts_ = false;
  bool left_with_tablets_ = false;
};

}  // namespace gimbal::sim
