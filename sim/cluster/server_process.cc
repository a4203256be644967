#include "sim/cluster/server_process.h"

#include <algorithm>

#include "base/marks.h"

namespace gimbal::sim {
namespace {

// Small, so that a short run sweeps, removes files and falls behind.
constexpr DiskLimits kDiskLimits{
    .block_bytes = 8 * 1024, .backlog_bytes = 256 * 1024, .slack_bytes = 64 * 1024};
constexpr size_t kFileBytes = 32 * 1024;

}  // namespace

ShardLoop::ShardLoop(Process& process, const ShardOptions& options, MemoryPool& pool,
                     FakeFolder* folder)
    : Loop(process, {options.server.id, options.index}), folder_(folder) {
  if (folder == nullptr) {
    shard_ = std::make_unique<Shard>(options, process, *this, pool);
  } else {
    const ShardDisk::Setup setup{*folder, blocks_, kDiskLimits};
    shard_ = std::make_unique<Shard>(options, process, *this, pool, &setup);
    disk_writer_.emplace(*folder, blocks_, kFileBytes);
    WriteNowAndThen();
  }
  OpenInbox();
}

void ShardLoop::OpenInbox() {
  shard_->inbox().Open([this] { Post([] {}); });
}

void ShardLoop::WriteNowAndThen() {
  if (!process().alive()) return;
  if (process().running() && folder_->health != FakeFolder::Health::kHung)
    disk_writer_->WriteQueued();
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
  const Instant now = process().Now();
  const std::optional<Duration> took = input_time();
  shard_->RunQueuedRequests();
  shard_->FinishTurn(took ? std::optional(now - *took) : std::nullopt, [this] {
    if (!std::exchange(flush_wanted_, false)) return;
    std::erase_if(sockets_, [](const auto& socket) { return !socket->Flush(); });
  });
  CheckInvariants();
  const Instant due = shard_->scheduler().StaysAwake() ? now : shard_->NextDeadline();
  return due > now && shard_->inbox().BeginSleep() ? due : now;
}

// To check every slot after every turn would make a run many times slower. So a turn checks
// all that does not grow with the slots, and one slot. A run ends with a check of all of them.
void ShardLoop::CheckInvariants() {
  // A planted bug must be caught by the harm that it does to clients.
  if (AnyPlanted()) return;
  // The stride is odd, so every slot comes up. It is the golden section, so they are spread evenly.
  constexpr size_t kStride = 10125;
  checked_slot_ = (checked_slot_ + kStride) % kSlotCount;
  shard_->CheckInvariants({checked_slot_, checked_slot_});
}

void ShardLoop::OnCrash() {
  if (shard_ != nullptr) shard_->inbox().Close();
  for (const auto& socket : std::exchange(sockets_, {})) socket->OnServerCrash();
  shard_.reset();
}

ServerProcess::ServerProcess(World& world, Host host, ShardOptions options, Disk& disk)
    : Process(world, host, options.server.name),
      info_(options.server),
      pool_(info_.memory_budget, MemoryPool::Backing::kHeap) {
  options.group = std::make_shared<ShardGroup>(info_.shards);
  for (options.index = 0; options.index < info_.shards; ++options.index) {
    FakeFolder* folder = disk.empty() ? nullptr : &disk[options.index];
    loops_.push_back(std::make_unique<ShardLoop>(*this, options, pool_, folder));
  }
}

void ServerProcess::Terminate() {
  world().trace.Note("{} gets SIGTERM", name());
  terminated_ = true;
  for (const auto& loop : loops_) loop->Post([&loop = *loop] { loop.shard().AskToLeave(); });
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
           const ShardStats stats = loop->shard().TakeStats();
           return stats.admitted && stats.ready && !stats.leaving;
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
    return Crash();
  }
  world().scheduler.After(5ms, [this, is_done] { ExitWhenEveryShard(is_done); });
}

}  // namespace gimbal::sim
