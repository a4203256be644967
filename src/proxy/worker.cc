#include "proxy/worker.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace gimbal::proxy {
namespace {

// For a client to take its last replies, after the requests have had their timeout.
constexpr Duration kLastRepliesTime = 1s;
// Connections with megabytes to send take turns within this, and all others are served every turn.
constexpr Duration kBulkyTimePerTurn = 1ms;
constexpr Duration kInputTimeMin = 200us;
// Waking a thread takes about 50 us, so a reply that comes this soon is worth polling for.
constexpr Duration kPollTimeMax = 200us;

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
      busy_poll_(setup.busy_poll),
      commands_(*this, setup.users, setup.scripts),
      memory_(pool, setup.workers),
      cluster_(setup.cluster),
      sessions_{clock_, commands_, cluster_, setup.timeouts, setup.cluster.requests_max},
      services_{loop_, memory_, sessions_} {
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
  const Instant began = loop_.Now();
  RunCostlyCommand();
  cluster_.Poll();
  FinishConnectionsTurns();
  std::erase_if(orphans_, [](const auto& session) { return !session->HasRequestsInFlight(); });
  if (leave_by_) has_left_ = connections_.empty() || loop_.Now() >= *leave_by_;
  const Instant now = loop_.Now();
  Instant wake_at = std::min(services_.turn_due_at, now + cluster_.NextTimeout());
  if (!sessions_.costly.empty()) wake_at = std::min(wake_at, next_costly_at_);
  // Input gets as much time as replies took, or large replies would starve it.
  if (loop_.Poll(ShouldPoll(now) ? now : wake_at, std::max(kInputTimeMin, now - began))) {
    last_input_at_ = loop_.Now();
  }
}

// Costly commands get at most half of the thread's time.
void Worker::RunCostlyCommand() {
  if (sessions_.costly.empty()) return;
  const Instant began = clock_.Now();
  if (began < next_costly_at_) return;
  Session* session = sessions_.costly.front();
  sessions_.costly.pop_front();
  session->RunCostlyCommand();
  next_costly_at_ = began + 2 * (clock_.Now() - began);
}

bool Worker::ShouldPoll(Instant now) const {
  if (busy_poll_ != BusyPoll::kAuto) return busy_poll_ == BusyPoll::kOn;
  return cluster_.unfinished() > 0 && now < last_input_at_ + kPollTimeMax;
}

void Worker::FinishConnectionsTurns() {
  const Instant now = loop_.Now();
  while (Connection* unauthenticated = services_.unauthenticated.NextUnwelcome(now))
    unauthenticated->TurnAway();
  finishing_.swap(services_.woken);
  services_.turn_due_at = Instant::max();
  size_t put_off = 0;
  bool served_a_bulky_one = false;
  for (Connection* connection : finishing_) {
    if (connection->IsBulky() && std::exchange(served_a_bulky_one, true) &&
        loop_.Now() > now + kBulkyTimePerTurn) {
      // It is ahead of those that have just had their turn.
      services_.woken.insert(services_.woken.begin() + static_cast<ptrdiff_t>(put_off++),
                             connection);
      services_.turn_due_at = {};
      continue;
    }
    if (connection->FinishTurn(now)) continue;
    orphans_.push_back(connection->TakeSession());
    connections_.erase(connection);
  }
  finishing_.clear();
  memory_.Reclaim(now);
}

void Worker::Adopt(Socket socket, const TlsContext& tls) {
  loop_.Post([this, socket = std::make_shared<Socket>(std::move(socket)), tls] {
    if (leave_by_) return;
    if (Connection::TakesAReservedDescriptor(*socket)) {
      while (Connection* unauthenticated = services_.unauthenticated.NextToMakeRoom())
        unauthenticated->TurnAway();
    }
    connections_.insert(std::make_unique<Connection>(services_, std::move(*socket), tls.Accept()));
  });
}

void Worker::SetUsers(Users users) {
  loop_.Post([this, users = std::move(users)] { commands_.SetUsers(users); });
}

void Worker::Leave() {
  loop_.Post([this] {
    leave_by_ = loop_.Now() + sessions_.timeouts.request + kLastRepliesTime;
    for (const auto& connection : connections_) connection->Drain();
  });
}

std::future<Worker::Stats> Worker::AskForStats() {
  auto promise = std::make_shared<std::promise<Stats>>();
  loop_.Post([this, promise] { promise->set_value(TakeStats()); });
  return promise->get_future();
}

Worker::Stats Worker::TakeStats() const {
  Stats stats{sessions_.traffic, cluster_.counters(), memory_.usage(), connections_.size(),
              cluster_.unfinished()};
  if (!cluster_.ready()) stats.trouble = cluster_.last_trouble();
  return stats;
}

NodeFacts Worker::Facts() const {
  const ClientMemory::Usage usage = memory_.usage();
  return {.clients = connections_.size(),
          .connections_made = sessions_.traffic.sessions_opened,
          .memory_used = usage.fixed_bytes + usage.buffered_bytes,
          .commands = sessions_.traffic.commands,
          .uptime = clock_.Now() - started_at_};
}

}  // namespace gimbal::proxy
