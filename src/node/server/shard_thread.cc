#include "node/server/shard_thread.h"

#include <fmt/format.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <mutex>

#include "wire/timing.h"

namespace gimbal {
namespace {

// Of slices in one turn, when several are overdue.
constexpr Duration kBackgroundTimeMax = 50us;

// Each shard hears of a shutdown, but a second signal would mean to stop at once.
void StopTheProcess() {
  static std::once_flag once;
  std::call_once(once, [] {
    spdlog::info("the cluster is shutting down");
    kill(getpid(), SIGTERM);
  });
}

}  // namespace

ShardThread::ShardThread(Setup setup, MemoryPool& pool, Resolver& resolver, BulkRelay& relay)
    : coordinators_(std::move(setup.coordinators)),
      resolver_(resolver),
      mesh_(loop_, {setup.shard.server.id, setup.shard.index}, std::nullopt, *this,
            setup.credentials.ForPeers()),
      bulk_(loop_, relay, setup.shard.index),
      disk_(std::move(setup.disk)),
      shard_(setup.shard, clock_, *this, pool, disk_ == nullptr ? nullptr : disk_->setup()),
      clients_(loop_, std::move(setup.listeners), setup.credentials.tls, shard_,
               std::bind_front(&Mesh::Adopt, &mesh_)),
      map_log_({setup.shard.server.id, setup.shard.index}),
      crowding_(setup.spare_core),
      thread_(&ShardThread::Run, this, setup.shard.index) {}

ShardThread::~ShardThread() {
  Stop();
  thread_.join();
}

void ShardThread::Leave() {
  loop_.Post([this] { shard_.AskToLeave(); });
}

void ShardThread::FollowDeparture() {
  const Departure& departure = *shard_.departure();
  if (std::exchange(stage_logged_, departure.stage()) == departure.stage()) return;
  if (shard_.id().shard == 0) spdlog::info("leaving: {}", Describe(departure.stage()));
  has_left_ = departure.MayExit();
}

void ShardThread::Stop() {
  loop_.Post([this] { stopping_ = true; });
}

std::future<Vitals> ShardThread::AskForVitals() {
  auto answer = std::make_shared<std::promise<Vitals>>();
  std::future<Vitals> future = answer->get_future();
  loop_.Post([this, answer] { answer->set_value(shard_.TakeVitals()); });
  return future;
}

void ShardThread::Run(uint16_t index) {
  pthread_setname_np(pthread_self(), fmt::format("shard-{}", index).c_str());
  if (disk_ != nullptr) LogLoad(index, shard_.disk()->Status(), clock_.Now() - began_);
  const CpuWaitClock waits;
  while (!stopping_ && !shard_.stopped()) {
    Turn();
    if (crowding_.IsLookDue(turn_ended_at_)) LookAtCrowding(waits);
    if (shard_.departure()) FollowDeparture();
  }
  has_left_ = true;
  if (!stopping_) StopTheProcess();
  shard_.Stop();
  if (disk_ != nullptr) CloseDisk();
}

void ShardThread::CloseDisk() {
  const ShardDisk& disk = *shard_.disk();
  while (!disk.IsClosed() && !disk.HasGivenUp()) Turn();
  if (!disk.IsClosed()) spdlog::error("stopping without having saved everything");
  // `gimbal shutdown` learns the outcome from a report.
  for (const Instant until = clock_.Now() + 2 * kReportInterval; clock_.Now() < until;) Turn();
}

void ShardThread::Turn() {
  const bool has_requests = mesh_.HasOwn() || clients_.CanResume();
  const bool watches = vigil_.StaysAwake(clock_) && crowding_.AllowsPolling();
  const bool polls =
      watches || has_requests || mesh_.HasUnflushed() || HasBackgroundWork(turn_ended_at_);
  const Instant deadline =
      polls ? Instant{} : std::min(shard_.NextDeadline(), clients_.NextDeadline());
  const bool idle = !loop_.Poll(deadline) && !has_requests;
  mesh_.DeliverOwn();
  clients_.Resume();
  SendAll(idle);
  const Instant sent_at = clock_.Now();
  shard_.meters().NoteTurn(sent_at - loop_.woke_at());
  const Duration took = idle ? Duration{} : sent_at - std::max(loop_.woke_at(), turn_ended_at_);
  busyness_.NoteTurn(sent_at, took);
  idle ? share_.NoteIdle() : share_.NoteRequests(took);
  if (WorkInBackground(sent_at, idle)) {
    SendAll(idle);
  } else if (idle && polls) {
    Vigil::Pause();
  }
  mesh_.Tidy();
  if (shard_.map().version() != map_version_) FollowMap();
  if (map_version_ == 0) map_log_.NoteNoMap(loop_.Now());
}

void ShardThread::LookAtCrowding(const CpuWaitClock& waits) {
  const bool had_spare_core = crowding_.LeavesSpareCore();
  crowding_.Look(turn_ended_at_, waits.Read());
  if (had_spare_core && !crowding_.LeavesSpareCore()) {
    spdlog::info("shard {} keeps waiting for a CPU, so moves will be slower", shard_.id().shard);
  }
  shard_.SetHasSpareCore(crowding_.LeavesSpareCore());
}

bool ShardThread::HasBackgroundWork(Instant now) { return shard_.HasWork() || bulk_.HasWork(now); }

bool ShardThread::WorkInBackground(Instant began, bool idle) {
  Instant now = turn_ended_at_ = began;
  if (!HasBackgroundWork(now)) {
    share_.NoteNothingToDo();
    return false;
  }
  if (!idle && !share_.IsOverdue() && !shard_.HasUrgentWork()) return false;
  do {
    WorkOneSlice(now);
    const Instant before = std::exchange(now, clock_.Now());
    share_.NoteSlice(now - before);
  } while (share_.IsOverdue() && now - began < kBackgroundTimeMax && HasBackgroundWork(now));
  turn_ended_at_ = now;
  shard_.meters().NoteSlice(now - began);
  return true;
}

void ShardThread::WorkOneSlice(Instant now) {
  const bool bulk_goes = bulk_.HasWork(now) && (bulk_goes_next_ || !shard_.HasWork());
  bulk_goes_next_ = !bulk_goes;
  bulk_goes ? bulk_.Work(*this, shard_.store(), now) : shard_.Work();
}

// Peers go before clients, since a write still has their round trip ahead of it. But a send to
// each backup in every turn would take all the time that a busy shard has left.
void ShardThread::SendAll(bool idle) {
  shard_.EndTurn();
  busyness_.IsHigh() && !idle ? mesh_.FlushPressing() : mesh_.Flush();
  clients_.Flush();
}

void ShardThread::OnMessage(NodeId from, const Message& message) {
  vigil_.OnMessage(from, message);
  shard_.OnMessage(from, message);
}

void ShardThread::Send(NodeId to, const Message& message) {
  if (LaneOf(message) == Lane::kUrgent) return mesh_.Send(to, message);
  if (const ServerInfo* server = shard_.map().FindServer(to.server)) {
    bulk_.Send(to, {server->host, server->BulkPort()}, message);
  }
}

void ShardThread::FollowMap() {
  const ClusterMap& map = shard_.map();
  map_version_ = map.version();
  for (const auto& [id, server] : map.servers()) resolver_.Prefetch({server.host, server.port});
  map_log_.Update(map);
  vigil_.OnMap(map);
}

std::optional<Address> ShardThread::Locate(NodeId peer) {
  if (peer.IsCoordinator()) {
    if (peer.shard >= coordinators_.size()) return std::nullopt;
    return resolver_.Find(coordinators_[peer.shard]);
  }
  const ServerInfo* server = shard_.map().FindServer(peer.server);
  if (server == nullptr) return std::nullopt;
  return resolver_.Find({server->host, server->PeerPort(peer.shard)});
}

}  // namespace gimbal
