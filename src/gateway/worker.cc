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
// A client that connects for each request finds its lane still open.
constexpr Duration kUnusedLaneTime = 30s;
// With fewer that have requests in flight, gathering saves next to nothing.
constexpr size_t kSessionsToGather = 4;
// A beat saves wake-ups. To save packets too, a link must skip most beats.
constexpr int kBeatsInAGap = 8;

void AddCounters(const client::Counters& part, client::Counters& sum) {
  sum.redirects += part.redirects;
  sum.retries += part.retries;
  sum.hedges += part.hedges;
  sum.map_loads += part.map_loads;
}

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

Worker::Worker(const Setup& setup, const Team& team, MemoryPool& pool)
    : self_(setup.self),
      team_(team),
      index_(team.size()),
      lane_options_(setup.cluster),
      has_users_(!setup.users.empty()),
      keeps_a_lane_(setup.keeps_a_lane),
      inside_(setup.inside),
      pool_(pool),
      map_(MapOfOneNode(self_)),
      commands_(*this, setup.users, setup.shared),
      memory_(pool, setup.memory_shares),
      sessions_{clock_, commands_, lanes_, setup.timeouts, setup.cluster.requests_max},
      services_{loop_, memory_, sessions_},
      cpu_wait_(setup.cpu_wait),
      spread_(setup.spread),
      spread_at_(setup.workers > 1 ? Instant{} : Instant::max()) {
  if (setup.scripts_are_off) commands_.TurnScriptsOff();
  if (!inside_) close_lanes_at_ = Instant{};
}

Worker::~Worker() { Stop(); }

void Worker::Start() {
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "gateway");
    while (!stopping_) {
      const Needs needs = FinishTurn();
      // The lanes' alarms wait too, or each link's gap would end in a wake-up of its own.
      if (needs.wake_at != Instant{}) loop_.RestUntil(loop_.woke_at() + needs.beat);
      loop_.Poll(needs.wake_at, needs.input_time);
    }
  });
}

void Worker::Stop() {
  if (!thread_.joinable()) return;
  loop_.Post([this] { stopping_ = true; });
  thread_.join();
}

// The requests of all connections that are read in one turn leave together, one message a server.
Worker::Needs Worker::FinishTurn() {
  const Instant began = loop_.Now();
  services_.unread.Serve(loop_.woke_at());
  PollLanes();
  if (began >= spread_at_) SpreadLoad();
  if (services_.handover && !leave_by_) FollowHandover();
  if (began >= drain_at_) DrainConnections();
  RunOneCostlyCommand();
  FinishConnectionsTurns();
  services_.unread.EndTurn();
  if (const uint64_t late = sessions_.traffic.late; late != late_noted_) {
    commands_.shared().delay_notes->NoteGivenUp(late - std::exchange(late_noted_, late));
  }
  std::erase_if(orphans_, [](const auto& session) { return !session->HasRequestsInFlight(); });
  if (leave_by_) has_left_ = connections_.empty() || loop_.Now() >= *leave_by_;
  sessions_.pauses.NoteRunning(sessions_.FullTime(clock_.Now()));
  Duration sleep = leave_by_ || services_.handover ? kDrainInterval : Pauses::kInterval;
  for (const SocketLane* lane : socket_lanes_) sleep = std::min(sleep, lane->NextTimeout());
  const Instant now = loop_.Now();
  const Instant wake_at = std::min({now + sleep, services_.unread.ReadyAt(), spread_at_, services_.review_at});
  const bool has_work = !services_.woken.empty() || !sessions_.costly.empty();
  FollowCpuWait(now);
  return {has_work ? Instant{} : wake_at, beat_.length(), std::max(kInputTimeMin, now - began)};
}

void Worker::FollowCpuWait(Instant now) {
  for (SocketLane* lane : socket_lanes_) {
    if (lane->lane().sessions_in_flight >= kSessionsToGather) beat_.NoteCompany();
  }
  if (!beat_.WantsCpuWait(now)) return;
  beat_.NoteCpuWait(cpu_wait_(), now);
  for (SocketLane* lane : socket_lanes_)
    lane->lane().cluster.SetLeastGap(kBeatsInAGap * beat_.length());
}

// Only a gateway that checks its own clients may claim the rights of a peer. One without users
// logs in nowhere, and so opens no door to servers that have some.
std::shared_ptr<Lane> Worker::OpenLane(const Lane::Key& key) {
  client::Options options = lane_options_;
  options.is_batch = key.is_batch;
  options.cost_max_ms = key.cost_max_ms;
  if (!key.user.empty()) {
    options.login.user = key.user;
    options.login.password = key.password;
  }
  const bool proves_the_secret = inside_ && has_users_ && key.user.empty();
  const auto close = [this](SocketLane* closed) {
    AddCounters(closed->cluster().counters(), closed_lanes_);
    std::erase(socket_lanes_, closed);
    delete closed;
  };
  const std::shared_ptr<SocketLane> opened(
      new SocketLane(loop_, std::move(options), inside_ ? &*inside_ : nullptr, proves_the_secret),
      close);
  socket_lanes_.push_back(opened.get());
  return {opened, &opened->lane()};
}

void Worker::PollLanes() {
  if (const Instant now = loop_.Now(); now >= close_lanes_at_) {
    close_lanes_at_ = now + kUnusedLaneTime;
    lanes_.CloseUnused(keeps_a_lane_);
  }
  for (SocketLane* lane : socket_lanes_) lane->Poll();
  lanes_.NoteTimeMissed();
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
    if (connection->FinishTurn(now) && (outbound_.empty() || !GiveAway(*connection))) continue;
    outbound_.erase(connection);
    orphans_.push_back(connection->TakeSession());
    connections_.erase(connection);
  }
  finishing_.clear();
  memory_.Reclaim(now);
}

void Worker::SpreadLoad() {
  spread_at_ = loop_.Now() + LoadSpread::kInterval;
  outbound_.clear();
  std::vector<std::pair<uint64_t, Connection*>> loads;
  uint64_t total = 0;
  for (const auto& connection : connections_) {
    if (const uint64_t load = connection->TakeLoad()) {
      loads.emplace_back(load, connection.get());
      total += load;
    }
  }
  const bool stays = !services_.handover && !leave_by_;
  spread_->Report(index_, total, memory_.HasRoomForMoreConnections() && stays);
  if (!stays) return;
  spread_->PlaceAll(index_, std::move(loads),
                    [this](Connection& connection, size_t to) { outbound_[&connection] = to; });
}

bool Worker::GiveAway(Connection& connection) {
  const auto found = outbound_.find(&connection);
  if (found == outbound_.end() || services_.handover || leave_by_ || !connection.IsPortable())
    return false;
  team_[found->second]->Adopt(connection.Pack());
  return true;
}

void Worker::DrainConnections() {
  const Instant now = loop_.Now();
  drain_at_ = now + kDrainInterval;
  for (const auto& connection : connections_) connection->Drain(now);
}

void Worker::AcceptFrom(Socket listener, std::function<void(Socket)> take) {
  loop_.Post(
      [this, listener = std::make_shared<Socket>(std::move(listener)), take = std::move(take)] {
        if (!leave_by_) acceptors_.emplace_back(loop_, std::move(*listener), take);
      });
}

void Worker::SetPeers(Peers peers) {
  loop_.Post([this, peers = std::move(peers)] {
    inside_->peers = peers;
    lanes_.SetPassesLoginsOn(has_users_ &&
                             (peers.some_need_passwords || inside_->peer_secret.empty()));
    close_lanes_at_ = Instant{};
  });
}

bool Worker::PostTo(uint16_t thread, std::function<void(Commands&)> task) {
  Worker& other = *team_[thread];
  other.loop_.Post([&other, task = std::move(task)] { task(other.commands_); });
  return true;
}

void Worker::Adopt(Connection::Parcel parcel) {
  loop_.Post([this, parcel = std::make_shared<Connection::Parcel>(std::move(parcel))] {
    if (leave_by_) return;
    if (Connection::TakesAReservedDescriptor(parcel->newcomer.socket)) {
      while (Connection* stranger = services_.strangers.NextToMakeRoom()) stranger->TurnAway();
    }
    connections_.insert(std::make_unique<Connection>(services_, std::move(*parcel)));
  });
}

void Worker::SetUsers(Users users) {
  loop_.Post([this, users = std::move(users)] { commands_.SetUsers(users); });
}

void Worker::HandOver() {
  loop_.Post([this] {
    for (Acceptor& acceptor : acceptors_) acceptor.AcceptAllThatWait();
    acceptors_.clear();
    services_.handover.emplace(inside_->peers.successors, index_, loop_.Now());
    for (const auto& connection : connections_) connection->AskForTurn();
    // Those that were just accepted come first.
    loop_.Post([this] { has_taken_all_ = true; });
  });
}

void Worker::FollowHandover() {
  const Handover& handover = *services_.handover;
  const Instant now = loop_.Now();
  const bool is_over =
      handover.IsOver(/*some_are_moving=*/false, now) &&
      handover.IsOver(std::ranges::any_of(connections_, &Connection::IsMoving), now);
  if (is_over) return BeginLeaving();
  has_left_ = has_taken_all_ && connections_.empty();
}

void Worker::Leave() {
  loop_.Post([this] { BeginLeaving(); });
}

void Worker::BeginLeaving() {
  const Duration timeout = sessions_.timeouts.Longest();
  sessions_.answer_by = clock_.Now() + timeout;
  leave_by_ = loop_.Now() + timeout + kLastRepliesTime;
  DrainConnections();
}

std::future<Worker::Vitals> Worker::AskForVitals() {
  auto promise = std::make_shared<std::promise<Vitals>>();
  loop_.Post([this, promise] { promise->set_value(TakeVitals()); });
  return promise->get_future();
}

Worker::Vitals Worker::TakeVitals() const {
  Vitals vitals{sessions_.traffic, closed_lanes_, memory_.usage(), connections_.size()};
  bool is_ready = false;
  for (const SocketLane* lane : socket_lanes_) {
    const client::Client& cluster = lane->cluster();
    AddCounters(cluster.counters(), vitals.cluster);
    vitals.unfinished += cluster.unfinished();
    is_ready |= cluster.ready();
  }
  if (!is_ready) {
    vitals.trouble = socket_lanes_.empty() ? "" : socket_lanes_.front()->cluster().last_trouble();
  }
  return vitals;
}

std::optional<ClusterClock::Time> Worker::ClusterTime() const {
  for (const SocketLane* lane : socket_lanes_) {
    if (!lane->cluster().ready()) continue;
    const WallMs time = lane->cluster().ClusterTime();
    return ClusterClock::Time{time, time};
  }
  return std::nullopt;
}

NodeFacts Worker::Facts() const {
  return {.clients = connections_.size(),
          .connections_made = sessions_.traffic.sessions_opened,
          .connections_refused = memory_.usage().refused,
          .memory_used = pool_.Used() + pool_.ClientBytes(),
          .commands = sessions_.traffic.commands,
          .uptime = clock_.Now() - started_at_};
}

}  // namespace gimbal::gateway
