#include "node/server/shard_thread.h"

#include <fmt/format.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <mutex>

#include "base/cpu_pause.h"
#include "node/server/cpus.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// Bulk data that has arrived takes memory until it is merged.
constexpr int kBulkShares = 4;
// Auctions make shorter ones even at saturation.
constexpr Duration kLongGatewayTurn = 5ms;
// In a longer turn the whole process has probably stood still.
constexpr Duration kGatewayPauseMax = 200ms;

constexpr Duration kTimeToReport = 20ms;

// Between two polls that find nothing, for a microsecond or two. It leaves the CPU to whoever waits
// for it, and the core to its other hardware thread.
void PauseBetweenPolls() {
  constexpr int kPauses = 48;
  std::this_thread::yield();
  PauseCpu(kPauses);
}

Mesh::Ticks LinkTicks(Shard& shard, const InputQueue& input) {
  const Scheduler& scheduler = shard.scheduler();
  const Duration congested = shard.tablets().peers().CongestionTick();
  // Writes that were left unread come in bunches, and would all seem to be in a hurry.
  constexpr Duration kTickInOverload = 1200us;
  if (input.overloaded()) return {kTickInOverload, kTickInOverload, congested};
  // See journal/gathering-entries.md.
  constexpr Duration kGatheringMax = 400us;
  return {.can_wait = scheduler.LinkTick(),
          .soon = scheduler.GathersOutput() ? kGatheringMax : 0us,
          .congested = congested};
}

ShardOptions CountedBy(KernelCounts& kernel, ShardOptions options) {
  options.kernel = &kernel;
  return options;
}

absl::Status StartListening(ClientPort::Listeners& listeners) {
  for (Socket* socket : {&listeners.primary, &listeners.backup}) {
    if (socket->StartListening()) continue;
    const std::string why = std::generic_category().message(errno);
    return absl::UnavailableError(
        fmt::format("cannot listen on port {}: {}", socket->LocalPort(), why));
  }
  return absl::OkStatus();
}

// The process then leaves as on SIGTERM. A queued signal never counts as the second one, which
// would stop it with its copies unsaved.
void StopTheProcess(std::string_view why) {
  static std::once_flag once;
  std::call_once(once, [why] {
    spdlog::info(why);
    sigqueue(getpid(), SIGTERM, {});
  });
}

}  // namespace

ShardThread::ShardThread(Setup setup, MemoryPool& pool, Resolver& resolver, BulkRelay& relay,
                         Handshaker& handshaker)
    : coordinators_(std::move(setup.coordinators), resolver),
      resolver_(resolver),
      gateway_(setup.gateway),
      shared_loop_(gateway_ != nullptr ? gateway_->loop() : std::make_shared<EventLoop>()),
      mesh_(loop_, {setup.shard.server.id, setup.shard.index}, std::nullopt, *this,
            setup.credentials.ForPeers()),
      bulk_(loop_, relay, setup.shard.index),
      disk_(std::move(setup.disk)),
      shard_(CountedBy(*this, setup.shard), clock_, *this, pool,
             disk_ == nullptr ? nullptr : disk_->setup()),
      runs_(setup.await_all(disk_ == nullptr ? absl::OkStatus() : shard_.disk()->load_status()) &&
            setup.await_all(StartListening(setup.listeners))),
      clients_(loop_, std::move(setup.listeners), handshaker, shard_,
               std::bind_front(&Mesh::Adopt, &mesh_)),
      map_log_({setup.shard.server.id, setup.shard.index}),
      on_map_(std::move(setup.on_map)),
      thread_(&ShardThread::Run, this, setup.shard.index, setup.witness) {}

ShardThread::~ShardThread() { AwaitEnd(); }

bool ShardThread::AwaitEnd() {
  Stop();
  if (thread_.joinable()) thread_.join();
  return disk_ != nullptr && shard_.disk()->IsClosed();
}

void ShardThread::AskToLeave(bool to_restart) {
  loop_.Post([this, to_restart] { shard_.AskToLeave(to_restart); });
}

void ShardThread::ForgoMemory() {
  loop_.Post([this] { shard_.ForgoMemory(); });
}

void ShardThread::StopToLeave() {
  loop_.Post([this] { shard_.StopToLeave(); });
}

void ShardThread::FollowDeparture() {
  const Departure& departure = *shard_.departure();
  is_told_to_restart_ = shard_.IsToldToRestart();
  if (is_told_to_restart_) StopTheProcess("it is being restarted");
  may_stop_ = departure.MayStop();
  keeps_memory_ = shard_.keeps_memory();
  if (std::exchange(stage_logged_, departure.stage()) == departure.stage()) return;
  if (departure.stage() == Departure::Stage::kCannotSave) {
    spdlog::error("leaving: shard {}: {}", shard_.id().shard, Describe(departure.stage()));
  } else if (shard_.id().shard == 0 && departure.stage() < Departure::Stage::kSaving) {
    spdlog::info("leaving: {}", Describe(departure.stage()));
  }
  may_exit_ = departure.MayExit();
  if (shard_.IsShuttingDown()) StopTheProcess("the cluster is shutting down");
}

void ShardThread::SetUsers(Users users) {
  loop_.Post([this, users = std::move(users)] { shard_.SetUsers(users); });
}

void ShardThread::Stop(bool leaves_memory) {
  loop_.Post([this, leaves_memory] {
    stopping_ = true;
    leaves_memory_ |= leaves_memory;
  });
}

std::future<Vitals> ShardThread::AskForVitals() {
  auto answer = std::make_shared<std::promise<Vitals>>();
  std::future<Vitals> future = answer->get_future();
  loop_.Post([this, answer] {
    Vitals vitals = shard_.TakeVitals();
    vitals.input = clients_.input_queue().counts();
    answer->set_value(std::move(vitals));
  });
  return future;
}

void ShardThread::Run(uint16_t index, const std::shared_ptr<Witness>& witness) {
  if (!runs_) return;
  if (witness) witness->Enter(index);
  pthread_setname_np(pthread_self(), fmt::format("shard-{}", index).c_str());
  LogLoad(index, disk_ != nullptr ? shard_.disk()->Status() : shard_.inheritance().Status(),
          clock_.Now() - began_);
  shard_.scheduler().Add(
      {.shares = kBulkShares,
       .has_work = [this] { return bulk_.HasWork(clock_, shard_.scheduler().IsPolling()); },
       .run_slice = [this] { bulk_.Work(*this, shard_.store(), clock_); },
       .is_bulk = [] { return true; }});
  shard_.inbox().Open([this] { loop_.Post([] {}); });
  const CpuWaitClock waits;
  TimeSlice slice;
  while (!stopping_) {
    bulk_.FollowRelay(shard_.scheduler().IsCrowded(), shard_.scheduler().IsBusyWithRequests());
    shard_.SetChunkBytes(bulk_.ChunkSizes());
    Turn();
    slice.EndIfDue(loop_.Now());
    if (shard_.departure()) FollowDeparture();
    if (shard_.scheduler().WantsCpuWait()) NoteCpuWait(waits.Read());
    if (Beat& beat = clients_.beat(); beat.WantsCpuWait(loop_.woke_at()))
      beat.NoteCpuWait(waits.Read(), loop_.Now());
  }
  shard_.inbox().Close();
  shard_.Stop();
  if (disk_ != nullptr) CloseDisk();
  if (leaves_memory_) kept_ = shard_.LeaveInMemory();
  if (witness) witness->Leave(index);
}

void ShardThread::CloseDisk() {
  const ShardDisk& disk = *shard_.disk();
  while (!disk.IsClosed() && !disk.HasGivenUp()) Turn();
  if (!disk.IsClosed()) spdlog::error("stopping without having saved everything");
  // The coordinator learns the outcome from a report, which one that keeps its memory sends at
  // once.
  const Instant until = clock_.Now() + (leaves_memory_ ? kTimeToReport : 2 * kReportInterval);
  link_tick_.Set(until);
  while (clock_.Now() < until) Turn();
}

void ShardThread::Turn() {
  const bool had_queued = shard_.RunQueuedRequests();
  const bool has_input =
      had_queued || mesh_.HasOwn() || clients_.CanResume() || gateway_needs_.wake_at == Instant{};
  const Instant next_flush =
      std::min(mesh_.NextFlush(LinkTicks(shard_, clients_.input_queue())), clients_.NextFlush());
  const bool has_output = next_flush == Instant{};
  const bool stays_awake =
      has_input || has_output || shard_.scheduler().StaysAwake() || !shard_.inbox().BeginSleep();
  if (!stays_awake && next_flush != Instant::max()) link_tick_.Set(next_flush);
  const Instant wake_at =
      stays_awake ? Instant{} : std::min(shard_.NextDeadline(), clients_.input_queue().ReadyAt());
  const Duration beat = std::max(clients_.beat().length(), gateway_needs_.beat);
  loop_.RestUntil(std::min(wake_at, loop_.woke_at() + beat));
  const bool found_input = loop_.Poll(std::min(wake_at, gateway_needs_.wake_at),
                                      std::max(Scheduler::kTurnBudget, gateway_needs_.input_time));
  shard_.inbox().EndSleep();
  const bool idle = !found_input && !has_input && !shard_.inbox().HasMail();
  if (idle && stays_awake && !has_output && !shard_.scheduler().HasWork()) PauseBetweenPolls();
  mesh_.DeliverOwn();
  clients_.Resume();
  shard_.FinishTurn(idle ? std::nullopt : std::optional(loop_.woke_at()), [this] { SendAll(); });
  mesh_.Tidy();
  if (clients_.link_budget().IsDue(loop_.woke_at())) ReviewLink();
  if (shard_.map().version() != map_version_) FollowMap();
  if (map_version_ == 0) map_log_.NoteNoMap(loop_.Now());
}

void ShardThread::ReviewLink() {
  const uint64_t look = ++link_reviews_;
  clients_.link_budget().Review(shard_.tablets().peers().SharedQueueing(loop_.Now()), [&] {
    return LinkBudget::Look{clients_.LookAtOutputs(look), mesh_.LookAtOutputs(look)};
  });
}

void ShardThread::NoteCpuWait(Duration total) {
  shard_.scheduler().NoteCpuWait(total);
  if (shard_.scheduler().IsCpuContended() && !std::exchange(warned_of_contention_, true)) {
    spdlog::info("shard {} has to compete for its CPU, and does not busy-poll while it does",
                 shard_.id().shard);
  }
}

// Peers go before clients, since a write still has their round trip ahead of it.
void ShardThread::SendAll() {
  mesh_.Flush(LinkTicks(shard_, clients_.input_queue()));
  clients_.Flush(shard_.scheduler().GathersOutput());
  if (gateway_ != nullptr) RunGateway();
}

// The shard and the gateway each do only so much of their ordinary work in a turn. So one that had
// long work in every turn would starve the other, which therefore gets as much time afterwards.
void ShardThread::RunGateway() {
  const bool has_work = shard_.HasQueuedRequests() || clients_.CanResume() || loop_.Behind();
  if (has_work && loop_.Now() < gateway_due_at_) {
    gateway_needs_ = {.wake_at = Instant{}};
    return;
  }
  gateway_needs_ = gateway_->FinishTurn();
  if (gateway_needs_.is_busy) shard_.ExpectMoreInput();
  if (const Duration took = gateway_needs_.input_time; took > kLongGatewayTurn) {
    gateway_due_at_ = loop_.Now() + std::min(took, kGatewayPauseMax);
  }
}

void ShardThread::OnMessage(NodeId from, const Message& message) {
  shard_.OnMessage(from, message);
}

void ShardThread::Send(NodeId to, const Message& message) {
  if (const auto* append = std::get_if<Append>(&message)) {
    for (const EntryView& entry : append->entries) {
      clients_.link_budget().NoteEntries(entry.records.size());
    }
  }
  mesh_.Send(to, message);
}

void ShardThread::SendChunk(NodeId to, ListedChunk&& listed) {
  if (const ServerInfo* server = shard_.map().FindDialable(to.server)) {
    bulk_.SendChunk(to, {server->host, server->BulkPort()}, std::move(listed), shard_.store());
  }
}

Duration ShardThread::CpuTime() { return ThreadCpuTime(); }

void ShardThread::FollowMap() {
  const ClusterMap& map = shard_.map();
  map_version_ = map.version();
  for (const auto& [id, server] : map.servers()) resolver_.Prefetch({server.host, server.port});
  map_log_.Update(map);
  if (on_map_) on_map_(map);
}

std::optional<Address> ShardThread::Locate(NodeId peer) {
  if (peer.IsCoordinator()) return coordinators_.Find(peer.shard, loop_.Now());
  const ServerInfo* server = shard_.map().FindDialable(peer.server);
  if (server == nullptr) return std::nullopt;
  return resolver_.Find({server->host, server->PeerPort(peer.shard)});
}

}  // namespace gimbal
