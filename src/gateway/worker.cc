#include "gateway/worker.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace gimbal::gateway {
namespace {

// For a client to take its last replies, after the requests have had their timeout.
constexpr Duration kLastRepliesTime = 1s;
constexpr Duration kDrainInterval = 25ms;
// Connections with megabytes to send take turns within this, and all others are served every turn.
constexpr Duration kBulkyTimePerTurn = 1ms;
constexpr Duration kInputTimeMin = 200us;

ClusterMap MapOfOneNode(const ServerInfo& self) {
  ClusterMap map;
  const Tablet all{.slots = kAllSlots,
                   .epoch = Epoch{1},
                   .members = {{self.id, 0}},
                   .started = true,
                   .settled = Epoch{1}};
  CHECK(map.Apply({.cluster = 1, .to = 1, .servers = {self}, .tablets = {all}}));
  return map;
}

}  // namespace

Worker::Worker(const Setup& setup, MemoryPool& pool)
    : self_(setup.self),
      map_(MapOfOneNode(self_)),
      commands_(*this, setup.users, setup.shared),
      memory_(pool, setup.workers),
      cluster_(setup.cluster),
      sessions_{clock_, commands_, cluster_, setup.timeouts, setup.cluster.requests_max},
      services_{loop_, memory_, sessions_} {
  if (setup.scripts_are_off) commands_.TurnScriptsOff();
  loop_.Watch(cluster_.descriptor(), *this, {.read = true});
}

Worker::~Worker() { Stop(); }

void Worker::Start() {
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "proxy");
    while (!stopping_) Turn();
  });
}

void Worker::Stop() {
  if (!thread_.joinable()) return;
  loop_.Post([this] { stopping_ = true; });
  thread_.join();
}

// The requests of all connections that are read in one turn leave together, one message a server.
void Worker::Turn() {
  const uint64_t cluster_changes = cluster_.counters().cluster_changes;
  const Instant began = loop_.Now();
  cluster_.Poll();
  if (cluster_.counters().cluster_changes != cluster_changes) {
    spdlog::warn("the cluster does not answer, and --servers leads to another; going on with that");
  }
  if (began >= drain_at_) DrainConnections();
  RunOneCostlyCommand();
  FinishConnectionsTurns();
  std::erase_if(orphans_, [](const auto& session) { return !session->HasRequestsInFlight(); });
  if (leave_by_) has_left_ = connections_.empty() || loop_.Now() >= *leave_by_;
  sessions_.pauses.NoteRunning(sessions_.FullTime(clock_.Now()));
  const Duration sleep =
      std::min(cluster_.NextTimeout(), leave_by_ ? kDrainInterval : Pauses::kInterval);
  const Instant now = loop_.Now();
  // Input gets as much time as replies took, or large replies would starve it.
  loop_.Poll(services_.woken.empty() && sessions_.costly.empty() ? now + sleep : Instant{},
             std::max(kInputTimeMin, now - began));
}

void Worker::RunOneCostlyCommand() {
  for (bool ran = false; !ran && !sessions_.costly.empty();) {
    Session* session = sessions_.costly.front();
    sessions_.costly.pop_front();
    ran = session->RunCostlyCommand();
  }
}

void Worker::FinishConnectionsTurns() {
  const Instant now = loop_.Now();
  while (Connection* stranger = services_.strangers.NextUnwelcome(now)) stranger->TurnAway();
  if (now >= services_.review_at) {
    services_.review_at = Instant::max();
    for (const auto& connection : connections_) connection->ReviewReadAhead();
  }
  finishing_.swap(services_.woken);
  ptrdiff_t put_off = 0;
  bool served_a_bulky_one = false;
  for (Connection* connection : finishing_) {
    if (connection->IsBulky() && std::exchange(served_a_bulky_one, true) &&
        loop_.Now() > now + kBulkyTimePerTurn) {
      // It is ahead of those that have just had their turn.
      services_.woken.insert(services_.woken.begin() + put_off++, connection);
      continue;
    }
    if (connection->FinishTurn(now)) continue;
    orphans_.push_back(connection->TakeSession());
    connections_.erase(connection);
  }
  finishing_.clear();
  memory_.Reclaim(now);
}

void Worker::DrainConnections() {
  const Instant now = loop_.Now();
  drain_at_ = now + kDrainInterval;
  for (const auto& connection : connections_) connection->Drain(now);
}

void Worker::Adopt(Newcomer newcomer) {
  loop_.Post([this, newcomer = std::make_shared<Newcomer>(std::move(newcomer))] {
    if (leave_by_) return;
    if (Connection::TakesAReservedDescriptor(newcomer->socket)) {
      while (Connection* stranger = services_.strangers.NextToMakeRoom()) stranger->TurnAway();
    }
    connections_.insert(std::make_unique<Connection>(services_, std::move(*newcomer)));
  });
}

void Worker::SetUsers(Users users) {
  loop_.Post([this, users = std::move(users)] { commands_.SetUsers(users); });
}

void Worker::Leave() {
  loop_.Post([this] {
    const Timeouts& timeouts = sessions_.timeouts;
    const Duration timeout = std::max(timeouts.request, timeouts.read.value_or(Duration{}));
    sessions_.answer_by = clock_.Now() + timeout;
    leave_by_ = loop_.Now() + timeout + kLastRepliesTime;
    DrainConnections();
  });
}

std::future<Worker::Vitals> Worker::AskForVitals() {
  auto promise = std::make_shared<std::promise<Vitals>>();
  loop_.Post([this, promise] { promise->set_value(TakeVitals()); });
  return promise->get_future();
}

Worker::Vitals Worker::TakeVitals() const {
  Vitals vitals{sessions_.traffic, cluster_.counters(), memory_.usage(), connections_.size(),
                cluster_.unfinished()};
  if (!cluster_.ready()) vitals.trouble = cluster_.last_trouble();
  return vitals;
}

NodeFacts Worker::Facts() const {
  const ClientMemory::Usage usage = memory_.usage();
  return {.clients = connections_.size(),
          .connections_made = sessions_.traffic.sessions_opened,
          .memory_used = usage.fixed_bytes + usage.buffered_bytes,
          .commands = sessions_.traffic.commands,
          .uptime = clock_.Now() - started_at_};
}

}  // namespace gimbal::gateway
