#include "node/server/shard_thread.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "wire/timing.h"

namespace gimbal {
namespace {

// A shard at half of its capacity is seldom idle, because small batches cost more for each request.
// So besides idle time, background work gets one slice in each turn, and after a long turn up to
// this fraction of it. A half was too much; see journal/slices-or-threads.md.
constexpr int kBackgroundShare = 8;
constexpr Duration kBackgroundTimeMax = 50us;

bool IsPartOfAPull(const Message& message) {
  return LaneOf(message) == Lane::kBulk || std::holds_alternative<KeyPull>(message) ||
         std::holds_alternative<KeyReply>(message) || std::holds_alternative<Probe>(message) ||
         std::holds_alternative<Echo>(message);
}

}  // namespace

ShardThread::ShardThread(Setup setup, MemoryPool& pool, Resolver& resolver, BulkRelay& relay)
    : coordinators_(std::move(setup.coordinators)),
      resolver_(resolver),
      mesh_(loop_, {setup.shard.server.id, setup.shard.index}, std::nullopt, *this,
            setup.credentials.ForPeers()),
      bulk_(loop_, relay, setup.shard.index),
      disk_(setup.folder.empty() ? nullptr : std::make_unique<DiskThread>(setup.folder)),
      shard_(setup.shard, clock_, *this, pool, disk_ == nullptr ? nullptr : disk_->setup()),
      clients_(loop_, std::move(setup.listeners), setup.credentials.tls, shard_,
               std::bind_front(&Mesh::Adopt, &mesh_)),
      map_log_({setup.shard.server.id, setup.shard.index}),
      vigil_(setup.has_spare_core),
      thread_(&ShardThread::Run, this, setup.shard.index, setup.cpu) {}

ShardThread::~ShardThread() {
  Stop();
  thread_.join();
}

void ShardThread::Leave() {
  loop_.Post([this] {
    shard_.AskToLeave();
    departure_.emplace(shard_.id().server, clock_.Now());
  });
}

void ShardThread::FollowDeparture() {
  const std::string_view outcome = departure_->Outcome(shard_.map(), clock_.Now());
  if (outcome.empty()) return;
  if (shard_.id().shard == 0) spdlog::info("leaving: {}", outcome);
  departure_.reset();
  has_left_ = true;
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

void ShardThread::Run(uint16_t index, std::optional<int> cpu) {
  pthread_setname_np(pthread_self(), fmt::format("shard-{}", index).c_str());
  if (cpu) {
    cpu_set_t only{};
    CPU_SET(*cpu, &only);
    sched_setaffinity(0, sizeof only, &only);
  }
  if (disk_ != nullptr) LogLoad(index, shard_.disk()->Status(), clock_.Now() - began_);
  while (!stopping_ && !shard_.stopped()) {
    Turn();
    if (departure_) FollowDeparture();
  }
  has_left_ = true;
  if (!stopping_) {
    spdlog::info("the cluster is shutting down");
    kill(getpid(), SIGTERM);
  }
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

// Requests first, then a little background work.
void ShardThread::Turn() {
  const bool busy =
      shard_.HasWork() || bulk_.HasWork(turn_ended_at_) || mesh_.HasOwn() || clients_.CanResume();
  loop_.Poll(vigil_.StaysAwake(clock_) || busy ? Instant{} : shard_.NextDeadline());
  mesh_.DeliverOwn();
  clients_.Resume();
  SendAll();
  const Instant sent_at = clock_.Now();
  shard_.meters().NoteTurn(sent_at - loop_.woke_at());
  if (WorkInBackground(sent_at, sent_at - loop_.woke_at())) SendAll();
  mesh_.Tidy();
  if (shard_.map().version() != map_version_) FollowMap();
  if (map_version_ == 0) map_log_.NoteNoMap(loop_.Now());
}

bool ShardThread::WorkInBackground(Instant began, Duration spent_on_requests) {
  const Instant until = began + std::min(spent_on_requests / kBackgroundShare, kBackgroundTimeMax);
  Instant now = began;
  bool worked = false;
  while (now <= until && WorkOneSlice(now)) {
    worked = true;
    now = clock_.Now();
  }
  turn_ended_at_ = now;
  if (worked) shard_.meters().NoteSlice(now - began);
  return worked;
}

bool ShardThread::WorkOneSlice(Instant now) {
  const bool has_work = shard_.HasWork();
  if (bulk_.HasWork(now) && (bulk_goes_next_ || !has_work)) {
    bulk_.Work(*this, now);
    bulk_goes_next_ = false;
    return true;
  }
  bulk_goes_next_ = true;
  if (has_work) shard_.Work();
  return has_work;
}

// Peers go before clients, since a write still has their round trip ahead of it.
void ShardThread::SendAll() {
  shard_.EndTurn();
  mesh_.Flush();
  clients_.Flush();
}

void ShardThread::OnMessage(NodeId from, const Message& message) {
  if (IsPartOfAPull(message)) vigil_.NotePull();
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
