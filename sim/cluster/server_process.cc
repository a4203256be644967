#include "sim/cluster/server_process.h"

#include <algorithm>

#include "wire/timing.h"

namespace gimbal::sim {
namespace {

// Small, so that a short run sweeps and removes files.
constexpr DiskLimits kDiskLimits{.block_bytes = 8 * 1024, .slack_bytes = 64 * 1024};
constexpr size_t kFileBytes = 32 * 1024;
// It is longer where the weather slows bulk data down.
constexpr Duration kRelayDelayMax = 100us;

}  // namespace

ShardLoop::ShardLoop(Process& process, const ShardOptions& options, MemoryPool& pool,
                     FakeFolder* folder, size_t backlog_bytes)
    : Loop(process, {options.server.id, options.index}), folder_(folder) {
  options.group->inbox(options.index).Open([this] { Post([] {}); });
  if (folder == nullptr) {
    shard_ = std::make_unique<Shard>(options, process, *this, pool);
    return;
  }
  DiskLimits limits = kDiskLimits;
  limits.backlog_bytes = backlog_bytes;
  const ShardDisk::Setup setup{*folder, blocks_, limits};
  shard_ = std::make_unique<Shard>(options, process, *this, pool, &setup);
  scribe_.emplace(*folder, blocks_, rooms_found_, kFileBytes);
  WriteNowAndThen();
}

void ShardLoop::SendChunk(NodeId to, ListedChunk&& listed) {
  const auto is_empty = [](const GatherList& list) { return list.Bytes() == 0; };
  if (relayed_.empty() &&
      (!shard_->store().CanShare() || std::ranges::all_of(listed.records, is_empty))) {
    return Outbox::SendChunk(to, std::move(listed));
  }
  const Pin pin = shard_->store().PinRecords(listed.records);
  Relay([this, to, pin, listed = std::move(listed)]() mutable {
    Outbox::SendChunk(to, std::move(listed));
    pin.Release();
  });
}

bool ShardLoop::Delegate(const std::shared_ptr<IndexBuild>& index) {
  // As on a server with no core to spare.
  if (index->Size() % 4 == 0) return false;
  Relay([this, index] {
    while (index->Step()) continue;
    Post([] {});
  });
  return true;
}

void ShardLoop::Relay(Task job) {
  relayed_.push_back(std::move(job));
  World& world = process().world();
  const Duration delay_max = kRelayDelayMax + world.network.weather.bulk_delay / 4;
  world.scheduler.After(world.random.Between(Duration{}, delay_max), [this] {
    if (relayed_.empty()) return;
    relayed_.front()();
    relayed_.pop_front();
  });
}

void ShardLoop::WriteNowAndThen() {
  if (!process().alive()) return;
  if (process().running() && folder_->health != FakeFolder::Health::kHung) scribe_->WriteQueued();
  World& world = process().world();
  world.scheduler.After(world.random.Between(5ms, 30ms), [this] { WriteNowAndThen(); });
}

// Sessions must go before their shard, whoever else still holds their sockets.
ShardLoop::~ShardLoop() { ShardLoop::OnCrash(); }

void ShardLoop::OnMessage(NodeId from, const Message& message) { shard_->OnMessage(from, message); }

// The process's clock stands still during a turn, so the scheduler is told that the input took the
// time before it. A simulated shard wakes at no cost, and so has no reason to poll.
Instant ShardLoop::EndTurn() {
  shard_->inbox().EndSleep();
  shard_->RunQueuedRequests();
  const std::optional<Duration> took = input_time();
  shard_->FinishTurn(took ? std::optional(process().Now() - *took) : std::nullopt, [this] {
    if (!std::exchange(flush_wanted_, false)) return;
    std::erase_if(sockets_, [](const auto& socket) { return !socket->Flush(); });
  });
  const bool stays_awake = shard_->scheduler().StaysAwake() || !shard_->inbox().BeginSleep();
  return stays_awake ? process().Now() : shard_->NextDeadline();
}

void ShardLoop::OnCrash() {
  for (const auto& socket : std::exchange(sockets_, {})) socket->OnServerCrash();
  relayed_.clear();
  if (shard_ != nullptr) shard_->inbox().Close();
  shard_.reset();
}

ServerProcess::ServerProcess(World& world, Host host, ShardOptions options, Disk& disk,
                             size_t backlog_bytes, KeptMemory inherited)
    : Process(world, host, options.server.name),
      info_(options.server),
      pool_(info_.memory_budget, MemoryPool::Backing::kHeap) {
  options.group = std::make_shared<ShardGroup>(info_.shards);
  for (options.index = 0; options.index < info_.shards; ++options.index) {
    if (!inherited.empty()) options.kept = std::move(inherited[options.index]);
    FakeFolder* folder = disk.empty() ? nullptr : &disk[options.index];
    loops_.push_back(std::make_unique<ShardLoop>(*this, options, pool_, folder, backlog_bytes));
  }
}

void ServerProcess::Terminate(bool to_restart) {
  world().trace.Note("{} gets {}", name(), to_restart ? "SIGUSR2" : "SIGTERM");
  terminated_ = true;
  restarts_ = to_restart;
  for (const auto& loop : loops_) {
    loop->Post([&loop = *loop, to_restart] { loop.shard().AskToLeave(to_restart); });
  }
}

bool ServerProcess::MayStop() {
  return running() && std::ranges::all_of(loops_, [](const auto& loop) {
           const std::optional<Departure>& departure = loop->shard().departure();
           return departure && departure->MayStop();
         });
}

void ServerProcess::StopToLeave() {
  world().trace.Note("{} stops", name());
  left_with_tablets_ = std::ranges::any_of(loops_, [](const auto& loop) {
    const std::optional<Departure>& departure = loop->shard().departure();
    return departure && departure->stage() != Departure::Stage::kHandedOver;
  });
  for (const auto& loop : loops_) loop->Post([&loop = *loop] { loop.shard().StopToLeave(); });
  ExitWhenEveryShard([](Shard& shard) {
    const std::optional<Departure>& departure = shard.departure();
    return departure && departure->MayExit();
  });
}

bool ServerProcess::IsReady() {
  return running() && std::ranges::all_of(loops_, [](const auto& loop) {
           const Vitals vitals = loop->shard().TakeVitals();
           return vitals.admitted && vitals.ready && !vitals.leaving;
         });
}

void ServerProcess::Stop() {
  world().trace.Note("{} stops", name());
  for (const auto& loop : loops_) loop->Post([&loop = *loop] { loop.shard().Stop(); });
  ExitWhenEveryShard([](Shard& shard) {
    const ShardDisk* disk = shard.disk();
    return shard.stopped() && (disk == nullptr || disk->IsClosed() || disk->HasGivenUp());
  });
}

void ServerProcess::ExitWhenEveryShard(bool (*is_done)(Shard&)) {
  if (!alive()) return;
  if (std::ranges::all_of(loops_, [&](const auto& loop) { return is_done(loop->shard()); })) {
    if (!restarts_ && !loops_.front()->shard().IsToldToRestart()) return Crash();
    // As ShardThread::CloseDisk() does. The coordinator waits for a restart only on that report.
    return world().scheduler.After(2 * kReportInterval, [this] { ExitToRestart(); });
  }
  world().scheduler.After(5ms, [this, is_done] { ExitWhenEveryShard(is_done); });
}

void ServerProcess::ExitToRestart() {
  if (!alive()) return;
  for (const auto& loop : loops_) {
    if (loop->shard().keeps_memory()) kept_.push_back(loop->shard().LeaveInMemory());
  }
  Crash();
}

}  // namespace gimbal::sim
