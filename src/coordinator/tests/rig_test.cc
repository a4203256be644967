#include "coordinator/tests/rig.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

#include "coordinator/placement/proposal.h"
#include "protocol/timing.h"

namespace gimbal::coordination {
namespace {

constexpr Duration kStep = 5ms;

// Against a stock client's read.
constexpr double kCostOfAMultiplexedRead = 0.65;
constexpr double kCostOfOrderingAWrite = 2.4;
constexpr double kCostOfBackingUpAWrite = 1.2;
// A busier shard has larger batches, so its busy time grows only as this power of its work.
constexpr double kBatchingExponent = 0.6;

// Gimbal's client has a slight preference for the owner.
double ShareOfMultiplexedReads(bool as_owner) { return as_owner ? 0.4 : 0.3; }

}  // namespace

void Rig::Process::Read(const std::string& prefix, ReadDone done) {
  ASSERT_FALSE(call) << "two calls in flight";
  call = [=, this] {
    if (!reaches_store) return done(std::nullopt);
    std::vector<KeyValue> found;
    for (const auto& [key, value] : rig->stored_) {
      if (key.starts_with(prefix)) found.push_back({key, value});
    }
    done(found);
  };
}

void Rig::Process::Commit(const MetaTxn& txn, TxnDone done) {
  ASSERT_FALSE(call) << "two calls in flight";
  call = [=, this] {
    if (!reaches_store || !txn.IsWithinLimits()) return done(TxnOutcome::kUnknown);
    auto& stored = rig->stored_;
    if ((stored.contains(txn.guard.key) ? stored[txn.guard.key] : "") != txn.guard.value) {
      return done(TxnOutcome::kRefused);
    }
    for (const auto& [first, end] : txn.deletes) {
      stored.erase(stored.lower_bound(first), stored.lower_bound(end));
    }
    for (const auto& [key, value] : txn.puts) stored[key] = value;
    done(answers_to_lose-- > 0 ? TxnOutcome::kUnknown : TxnOutcome::kCommitted);
  };
}

void Rig::Form(size_t servers, size_t coordinators) {
  for (size_t i = 0; i < coordinators; ++i) AddCoordinator();
  for (size_t i = 1; i <= servers; ++i) AddServer(fmt::format("s{}", i));
  ASSERT_TRUE(RunUntil([&] { return Active() != nullptr; }));
  ASSERT_EQ(Call([&](auto done) { admin().Init(servers, done); }), absl::OkStatus());
  ASSERT_EQ(Call([&](auto done) { admin().SetBalancer(false, done); }), absl::OkStatus());
  ASSERT_TRUE(Heals());
  Run(2 * kLoadInterval);
}

Rig::Process& Rig::AddCoordinator() {
  Process& process = *processes_.emplace_back(std::make_unique<Process>());
  process.rig = this;
  const CoordinatorConfig config{.name = fmt::format("c{}", processes_.size()),
                                 .seed = processes_.size() * 1000,
                                 .extra_timeout = extra_timeout_};
  process.coordinator = std::make_unique<Coordinator>(config, *this, *this, process);
  return process;
}

Rig::Server& Rig::AddServer(const std::string& name) {
  const size_t index = servers_.size();
  Server& server = servers_[ServerId{index + 1}];
  server.info = {.id = ServerId{index + 1},
                 .name = name,
                 .host = "host-" + name,
                 .zone = zones_ == 0 ? "" : fmt::format("z{}", index % zones_),
                 .shards = shards_,
                 .memory_budget = memory_budget_};
  server.last_ran = now_;
  return server;
}

Rig::Server& Rig::server(const std::string& name) {
  return std::find_if(servers_.rbegin(), servers_.rend(),
                      [&](const auto& entry) { return entry.second.info.name == name; })
      ->second;
}

void Rig::Cut(const std::string& a, const std::string& b) {
  cuts_.insert(std::minmax(server(a).info.id, server(b).info.id));
}

void Rig::Kill(const std::string& name) {
  Server& victim = server(name);
  victim.running = false;
  for (const auto& process : processes_) {
    for (uint16_t shard = 0; shard < victim.info.shards; ++shard) {
      process->coordinator->OnHangUp({victim.info.id, shard});
    }
  }
}

void Rig::Run(Duration duration) {
  for (const Instant end = now_ + duration; now_ < end;) Step();
}

bool Rig::RunUntil(const std::function<bool()>& condition, Duration limit) {
  for (const Instant end = now_ + limit; now_ < end; Step()) {
    if (condition()) return true;
  }
  return false;
}

void Rig::Step() {
  now_ += kStep;
  for (auto& [id, server] : servers_) {
    if (!server.running) continue;
    server.last_ran = now_;
    if (now_ >= server.next_report) SendReports(server);
    if (now_ >= server.next_latency && clients_.reads_per_slot > 0) SendLatency(server);
    if (now_ >= server.next_latency && mix_.time_of_a_read > 0) SendBusyTime(server);
  }
  for (const auto& process : processes_) {
    if (!process->running) continue;
    if (process->call) std::exchange(process->call, nullptr)();
    const auto began = std::chrono::steady_clock::now();
    process->coordinator->EndTurn();
    const Duration took = std::chrono::steady_clock::now() - began;
    coordinator_time_ += took;
    longest_turn_ = std::max(longest_turn_, took);
  }
}

void Rig::Send(NodeId to, const Message& message) {
  Server& server = servers_.at(to.server);
  const auto& update = std::get<MapUpdate>(message);
  if (!server.running || update.to <= server.map.version()) return;
  for (const Tablet& tablet : update.tablets) {
    const Tablet* old = server.map.FindTablet(tablet.slots.first);
    const auto is_here = [&](NodeId node) { return node.server == to.server; };
    if (old != nullptr && std::ranges::any_of(tablet.members, is_here) &&
        std::ranges::none_of(old->members, is_here)) {
      slots_copied_ += tablet.slots.Size();
    }
  }
  if (server.map.Apply(update)) server.next_report = now_;
}

void Rig::SendReports(Server& server) {
  server.next_report = now_ + kReportInterval;
  const bool load_due = now_ >= server.next_load;
  if (load_due) server.next_load = now_ + kLoadInterval;
  if (fill_rate_ > 0) AdvanceFills(server, now_ - server.reported_at);

  std::vector<Report> reports(server.info.shards,
                              {.sequence = ++server.sequence,
                               .server = server.info,
                               .cluster = server.map.cluster(),
                               .map_version = server.map.version(),
                               .freeing = server.freeing,
                               .interval = now_ - std::exchange(server.reported_at, now_),
                               .scanned = server.scanned,
                               .format = server.format,
                               .record_format_wanted = server.record_format_wanted});
  uint64_t memory = 0;
  for (const Tablet& tablet : server.map.tablets()) {
    const auto node = std::ranges::find(tablet.members, server.info.id, &NodeId::server);
    const bool is_member = node != tablet.members.end();
    if (is_member ||
        std::ranges::count(tablet.absent_members, server.info.id, &NodeId::server) > 0) {
      memory += tablet.slots.Size() * bytes_per_slot_;
    }
    if (!is_member) continue;
    Describe(server, tablet, *node, reports[node->shard]);
    if (load_due) SendLoad(server, tablet, *node);
  }
  for (uint16_t shard = 0; shard < server.info.shards; ++shard) {
    reports[shard].memory_used = memory;
    Deliver(server, shard, reports[shard]);
  }
  if (!reports_links_) return;
  LinkReport links;
  for (const auto& [id, peer] : servers_) {
    const uint64_t ping_us = (clients_.round_trip + server.ping_delay + peer.ping_delay) / 1us;
    links.links.push_back({id, {.pings = 1, .ping_us = ping_us}});
  }
  Deliver(server, 0, links);
}

void Rig::SendLoad(const Server& server, const Tablet& tablet, NodeId node) {
  const bool as_owner = node == tablet.Owner();
  if (!as_owner && mix_.multiplexed == 0) return;
  LoadReport load{.period = kLoadInterval};
  for (const Slot slot : tablet.slots.Each()) {
    const auto count = [&](double share) {
      return static_cast<uint32_t>(std::lround(WithNoise(share * requests_(slot))));
    };
    const uint32_t multiplexed = count(mix_.multiplexed * ShareOfMultiplexedReads(as_owner));
    const uint32_t reads = multiplexed + (as_owner ? count(1 - mix_.multiplexed) : 0);
    if (multiplexed > 0) load.reads.push_back({slot, as_owner, reads, multiplexed});
    if (!as_owner) continue;

    const uint32_t records = records_(slot);
    const uint32_t added =
        records - std::min(records, std::exchange(records_reported_[slot], records));
    // A few are retried.
    const uint32_t writes = (slot % 64 == 0 ? 2 * added : added) + count(mix_.writes_per_read);
    const uint64_t bytes = bytes_per_slot_ * records / kRecordsPerSlot;
    load.slots.push_back({slot, reads, writes, records, bytes, bytes});
  }
  Deliver(server, node.shard, load);
}

std::vector<double> Rig::DemandOn(const Server& server) const {
  std::vector<double> demands(server.info.shards);
  double shared = 0;
  for (const Tablet& tablet : server.map.tablets()) {
    const std::optional<NodeId> node = NodeOn(tablet.members, server.info.id);
    if (!node) continue;
    const bool as_owner = *node == tablet.Owner();
    double reads = 0;
    for (const Slot slot : tablet.slots.Each()) reads += requests_(slot);
    shared += reads * mix_.multiplexed * ShareOfMultiplexedReads(as_owner);
    demands[node->shard] +=
        reads * (as_owner ? 1 - mix_.multiplexed + mix_.writes_per_read * kCostOfOrderingAWrite
                          : mix_.writes_per_read * kCostOfBackingUpAWrite);
  }
  for (double& demand : demands) {
    demand += shared * kCostOfAMultiplexedRead / server.info.shards;
    demand *= mix_.time_of_a_read * server.slowness;
  }
  return demands;
}

void Rig::SendBusyTime(Server& server) {
  constexpr Duration kPeriod = 250ms;
  server.next_latency = now_ + kPeriod;
  uint16_t shard = 0;
  for (const double demand : DemandOn(server)) {
    const double busy = std::min(1.0, WithNoise(std::pow(demand, kBatchingExponent)));
    Deliver(server, shard++, LatencyReport{.period = kPeriod, .load = busy});
  }
}

void Rig::AdvanceFills(Server& server, Duration elapsed) const {
  const std::map<Slot, double> before = std::exchange(server.bytes_filled, {});
  for (const Tablet& tablet : server.map.tablets()) {
    if (!NodeOn(tablet.filling, server.info.id)) continue;
    const auto found = before.find(tablet.slots.first);
    server.bytes_filled[tablet.slots.first] =
        found == before.end() ? 0 : found->second + fill_rate_ * Seconds(elapsed) / before.size();
  }
}

double Rig::WithNoise(double amount) {
  if (mix_.noise == 0) return amount;
  return amount * std::max(0.0, std::normal_distribution(1.0, mix_.noise)(random_));
}

void Rig::SendLatency(Server& server) {
  server.next_latency = now_ + kMoveReportInterval;
  for (uint16_t shard = 0; shard < server.info.shards; ++shard) {
    const NodeId self{server.info.id, shard};
    LatencyReport report{.period = kMoveReportInterval, .load = server.load};
    report.round_trips.Record(clients_.round_trip);
    for (const Tablet& tablet : server.map.tablets()) {
      if (tablet.Owner() != self) continue;
      const double rate = clients_.reads_per_slot * static_cast<double>(tablet.slots.Size());
      const auto reads = static_cast<uint32_t>(rate * Seconds(report.period));
      const uint32_t exposed = clients_.skip_filling ? 0 : reads;
      const uint32_t misses = Includes(tablet.filling, self) ? exposed : 0;
      report.tablets.push_back({tablet.slots, reads, 0, reads - exposed, exposed, misses});
      report.load = std::min(1.0, report.load + rate * clients_.load_of_a_read);
      report.requests.Record(server.read_latency, reads - misses);
      report.held.Record(server.read_latency + server.pull_latency, misses);
    }
    report.requests.Add(report.held);
    Deliver(server, shard, report);
  }
}

void Rig::Describe(const Server& server, const Tablet& tablet, NodeId node, Report& report) {
  bool connected = server.starts;
  for (const NodeId peer : tablet.members) connected &= Reaches(server, peer.server, kStep);
  for (const auto& [id, peer] : server.map.servers()) {
    const bool pinged = std::ranges::count(tablet.members, id, &NodeId::server) > 0 ||
                        cuts_.contains(std::minmax(id, server.info.id));
    if (pinged && server.map.IsLive(id) && !Reaches(server, id, kSuspicion)) {
      report.silent.push_back(id);
    }
  }
  if ((tablet.IsSettled() && !server.worn) || (!tablet.started && !connected)) return;

  ReplicaStatus status{.tablet = {tablet.slots, tablet.epoch}, .worn = server.worn};
  status.started = node == tablet.Owner();
  const size_t to_fill = Includes(tablet.filling, node) ? tablet.slots.Size() : 0;
  const bool takes_longer = fill_rate_ > 0 && to_fill > 0 &&
                            server.bytes_filled.at(tablet.slots.first) < to_fill * bytes_per_slot_;
  const bool fills = server.fills && !takes_longer &&
                     !(server.never_fills && tablet.slots.Contains(*server.never_fills));
  status.filled.bytes = fills ? to_fill * bytes_per_slot_ : 0;
  status.slots_incomplete = fills ? 0 : to_fill - std::min(to_fill, server.slots_filled);
  report.replicas.push_back(status);
  if (status.slots_incomplete == 0) return;
  uint64_t slots_held = 0;
  for (const Tablet& any : server.map.tablets()) {
    if (Includes(any.members, node)) slots_held += any.slots.Size();
  }
  report.copy_sizes.push_back(
      {.tablet = status.tablet,
       .bytes_held = to_fill * bytes_per_slot_,
       .bytes_whole = to_fill * bytes_per_slot_,
       .lacks_memory = slots_held * bytes_per_slot_ >= server.info.memory_budget});
}

bool Rig::Reaches(const Server& from, ServerId to, Duration within) {
  return !cuts_.contains(std::minmax(from.info.id, to)) &&
         now_ - servers_.at(to).last_ran <= within;
}

void Rig::Deliver(const Server& server, uint16_t shard, const Message& message) {
  for (const auto& process : processes_) {
    if (!server.heard || !process->running || !process->hears) continue;
    process->coordinator->OnMessage({server.info.id, shard}, message);
  }
}

Rig::Process* Rig::Active() {
  for (const auto& process : processes_) {
    if (process->running && process->coordinator->leader().is_self) return process.get();
  }
  return nullptr;
}

bool Rig::Healthy() {
  return Active() != nullptr && admin().Status().healthy &&
         std::ranges::all_of(map().tablets(), &Tablet::IsSettled);
}

TabletStatus Rig::TabletAt(Slot slot) {
  const ClusterStatus status = admin().Status();
  return *std::ranges::find_if(status.tablets,
                               [&](const auto& tablet) { return tablet.slots.Contains(slot); });
}

ServerStatus Rig::StatusOf(const std::string& name) {
  const ClusterStatus status = admin().Status();
  return *std::ranges::find(status.servers, name, [](const auto& one) { return one.info.name; });
}

std::string Rig::Outsider(Slot slot, size_t skip) {
  const Nodes& members = map().FindTablet(slot)->members;
  for (const auto& [id, server] : servers_) {
    if (std::ranges::count(members, id, &NodeId::server) == 0 && skip-- == 0) {
      return server.info.name;
    }
  }
  return "";
}

absl::Status Rig::Call(const std::function<void(Admin::Done)>& call) {
  std::optional<absl::Status> result;
  call([&](absl::Status status) { result = std::move(status); });
  EXPECT_TRUE(RunUntil([&] { return result.has_value(); }));
  return result.value();
}

absl::StatusOr<MoveId> Rig::StartMove(const MoveRequest& request) {
  return Ask<MoveId>([&](auto reply) { admin().StartMove(request, reply); });
}

MoveStatus Rig::EndOf(MoveId id) {
  EXPECT_TRUE(RunUntil([&] {
    return Active() != nullptr && admin().MoveProgress(id)->state != MoveState::kRunning;
  }));
  return *admin().MoveProgress(id);
}

}  // namespace gimbal::coordination
