#include "coordinator/tests/rig.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ctime>
#include <utility>

#include "wire/timing.h"

namespace gimbal::coordination {
namespace {

constexpr Duration kStep = 5ms;

Duration CpuTimeOfThisThread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

bool IsALogMember(const Tablet& tablet, NodeId node) {
  return tablet.members.size() > kCopies && node == tablet.members.back() &&
         Includes(tablet.stand_ins, node);
}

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

void Rig::Process::ReadLarge(const std::string& prefix, ReadDone done) {
  call_ends_at = rig->now_ + rig->load_time_;
  Read(prefix, std::move(done));
}

void Rig::Process::Commit(const MetaTxn& txn, TxnDone done) {
  ASSERT_FALSE(call) << "two calls in flight";
  if (rig->write_time_ > Duration{}) {
    done = [this, done](TxnOutcome outcome) {
      call_ends_at = rig->now_ + rig->write_time_;
      call = [=] { done(outcome); };
    };
  }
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
                                 .grace = grace_,
                                 .dials_servers = dials_servers_};
  process.coordinator = std::make_unique<Coordinator>(config, *this, *this, process);
  return process;
}

Rig::Server& Rig::AddServer(const std::string& name) {
  const size_t index = servers_.size();
  Server& server = servers_[ServerId{index + 1}];
  server.info = {.id = ServerId{index + 1},
                 .name = name,
                 .host = hosts_.contains(name) ? hosts_[name] : "host-" + name,
                 .zone = zones_ == 0 ? "" : fmt::format("z{}", index % zones_),
                 .port = port_,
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
  for (const auto& [node, query] : std::exchange(span_queries_, {})) {
    const Server& server = servers_.at(node.server);
    if (server.running && server.heard) Deliver(server, node.shard, SpanReply{query});
  }
  now_ += kStep;
  for (auto& [id, server] : servers_) {
    if (!server.running) continue;
    if (!server.stalled_shard) server.last_ran = now_;
    if (now_ >= server.next_report) SendReports(server);
    if (now_ >= server.next_latency && clients_.reads_per_slot > 0) SendLatency(server);
  }
  for (const auto& process : processes_) {
    if (!process->running) continue;
    const Duration before = CpuTimeOfThisThread();
    const uint64_t look_ups = process->coordinator->look_ups();
    if (process->call && now_ >= process->call_ends_at) std::exchange(process->call, nullptr)();
    process->coordinator->EndTurn();
    longest_turn_ = std::max(longest_turn_, CpuTimeOfThisThread() - before);
    most_look_ups_ = std::max(most_look_ups_, process->coordinator->look_ups() - look_ups);
  }
}

void Rig::Send(NodeId to, const Message& message) {
  Server& server = servers_.at(to.server);
  if (const auto* query = std::get_if<SpanQuery>(&message)) {
    if (MapOf(server).version() >= query->map_version) span_queries_.emplace_back(to, *query);
    return;
  }
  const auto& update = std::get<MapUpdate>(message);
  ClusterMap& map = share_one_map_ ? shared_map_ : server.map;
  if (!server.running || update.to <= map.version()) return;
  for (const Tablet& tablet : update.tablets) {
    const Tablet* old = map.FindTablet(tablet.slots.first);
    for (const NodeId member : tablet.members) {
      if (old != nullptr && (share_one_map_ || member.server == to.server) &&
          std::ranges::count(old->members, member.server, &NodeId::server) == 0) {
        slots_copied_ += tablet.slots.Size();
      }
    }
  }
  if (map.Apply(update)) server.next_report = now_;
  shared_tablets_.clear();
}

std::vector<const Tablet*> Rig::TabletsOf(const Server& server) {
  if (!shared_tablets_.empty()) return shared_tablets_[server.info.id];
  std::vector<const Tablet*> own;
  for (const Tablet& tablet : MapOf(server).tablets()) {
    for (const NodeId member : tablet.members) {
      if (share_one_map_) shared_tablets_[member.server].push_back(&tablet);
      if (member.server == server.info.id) own.push_back(&tablet);
    }
  }
  return own;
}

void Rig::SendReports(Server& server) {
  server.next_report = now_ + kReportInterval;
  const bool load_due = now_ >= server.next_load;
  if (load_due) server.next_load = now_ + kLoadInterval;

  std::vector<Report> reports(
      server.info.shards, {.sequence = ++server.sequence,
                           .server = server.info,
                           .cluster = MapOf(server).cluster(),
                           .map_version = MapOf(server).version(),
                           .freeing = server.freeing,
                           .leaving = server.leaving,
                           .interval = now_ - std::exchange(server.reported_at, now_),
                           .swept_ago = {server.scanned ? std::optional(Duration{}) : std::nullopt,
                                         server.flushed ? std::optional(Duration{}) : std::nullopt},
                           .restarting = server.restarting});
  uint64_t memory = server.bytes_of_logs;
  for (const Tablet* own : TabletsOf(server)) {
    const Tablet& tablet = *own;
    const auto node = std::ranges::find(tablet.members, server.info.id, &NodeId::server);
    if (!IsALogMember(tablet, *node)) memory += tablet.slots.Size() * bytes_per_slot_;
    Describe(server, tablet, *node, reports[node->shard]);
    if (!load_due) continue;
    LoadReport load{.period = kLoadInterval};
    double speeds = 0;
    for (const NodeId member : tablet.members) speeds += servers_.at(member.server).speed;
    const auto free_reads = [&](Slot slot) -> uint32_t {
      return free_reads_ ? std::lround(free_reads_(slot) * server.speed / speeds) : 0;
    };
    if (*node != tablet.Owner()) {
      if (!free_reads_) continue;
      ReadCounts& reads = load.reads_at_backup.emplace_back(tablet.slots.first);
      for (const Slot slot : tablet.slots.Each()) reads.counts.push_back(free_reads(slot));
      Deliver(server, node->shard, load);
      continue;
    }
    for (const Slot slot : tablet.slots.Each()) {
      const uint32_t records = records_(slot);
      const uint32_t added =
          records - std::min(records, std::exchange(records_reported_[slot], records));
      // A few are retried.
      const uint32_t writes = (slot % 64 == 0 ? 2 * added : added) + overwrites_(slot);
      const uint64_t bytes = bytes_per_slot_ * records / kRecordsPerSlot;
      load.slots.push_back({slot, requests_(slot) + free_reads(slot), writes, records, bytes, bytes,
                            free_reads(slot)});
    }
    Deliver(server, node->shard, load);
  }
  for (uint16_t shard = 0; shard < server.info.shards; ++shard) {
    reports[shard].memory_used = memory;
    reports[shard].disk.heir_of = server.heir_of;
    if (server.stalled_shard != shard) Deliver(server, shard, reports[shard]);
  }
  if (pings_) SendLinks(server);
}

void Rig::SendLinks(Server& server) {
  constexpr double kBytesPerRead = 1000;
  server.reads = 0;
  for (const Tablet* tablet : TabletsOf(server)) {
    if (reads_per_link_ == 0 || tablet->Owner().server != server.info.id) continue;
    for (const Slot slot : tablet->slots.Each()) server.reads += requests_(slot);
  }
  const auto queues = [&](const Server& end) { return end.reads > reads_per_link_; };
  LinkReport report{.sent_per_second = static_cast<uint64_t>(
                        kBytesPerRead * std::min(server.reads, reads_per_link_))};
  report.link_is_full = server.link_is_full;
  for (const auto& [id, peer] : servers_) {
    if (!peer.running || (pings_only_other_zones_ && peer.info.zone == server.info.zone)) continue;
    const uint32_t queued_us = (queues(server) ? 30'000 : 0) + (queues(peer) ? 30'000 : 0);
    const bool may_lose = peer.info.zone != server.info.zone;
    report.links.push_back(
        {id,
         {.pings = 1,
          .ping_us = queued_us + (server.limps || peer.limps ? 20'000U : 200U),
          .segments = 1000,
          .segments_lost = may_lose ? server.segments_lost + peer.segments_lost : 0}});
  }
  Deliver(server, 0, report);
}

void Rig::SendLatency(Server& server) {
  server.next_latency = now_ + kMoveReportInterval;
  for (uint16_t shard = 0; shard < server.info.shards; ++shard) {
    const NodeId self{server.info.id, shard};
    LatencyReport report{.period = kMoveReportInterval, .load = server.load};
    for (const Tablet& tablet : MapOf(server).tablets()) {
      if (tablet.Owner() != self) continue;
      double rate = clients_.reads_per_slot * static_cast<double>(tablet.slots.Size());
      for (const auto& [slot, of_key] : clients_.hot_keys) {
        if (!tablet.slots.Contains(slot)) continue;
        rate += of_key;
        report.hot_keys.push_back(
            {.slot = slot,
             .key = "hot\n",
             .reads = static_cast<uint32_t>(of_key * Seconds(report.period))});
      }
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
  absl::InlinedVector<ServerId, 8> pinged;
  for (const NodeId member : tablet.members) pinged.push_back(member.server);
  for (const auto& [one, other] : cuts_) {
    if (one != server.info.id && other != server.info.id) continue;
    const ServerId peer = one == server.info.id ? other : one;
    if (std::ranges::count(pinged, peer) == 0) pinged.push_back(peer);
  }
  std::ranges::sort(pinged);
  for (const ServerId id : pinged) {
    if (MapOf(server).IsLive(id) && !Reaches(server, id, kSuspicion)) report.silent.push_back(id);
  }
  if ((tablet.IsSettled() && !server.worn) || (!tablet.started && !connected)) return;

  ReplicaStatus status{.tablet = {tablet.slots, tablet.epoch}, .worn = server.worn};
  status.started = node == tablet.Owner();
  const size_t to_fill = Includes(tablet.filling, node) ? tablet.slots.Size() : 0;
  const bool fills = server.fills && !IsALogMember(tablet, node) &&
                     !(server.never_fills && tablet.slots.Contains(*server.never_fills));
  status.filled.bytes = fills ? to_fill * bytes_per_slot_ : 0;
  status.slots_incomplete = fills ? 0 : to_fill - std::min(to_fill, server.slots_filled);
  report.replicas.push_back(status);
  if (status.slots_incomplete == 0 || IsALogMember(tablet, node)) return;
  uint64_t slots_held = 0;
  for (const Tablet& any : MapOf(server).tablets()) {
    if (Includes(any.members, node) && !IsALogMember(any, node)) slots_held += any.slots.Size();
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
    if (process->deaf_to.contains(server.info.name)) continue;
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

bool Rig::ServesWithout(const std::vector<std::string>& names) {
  return Active() != nullptr && std::ranges::all_of(map().tablets(), [&](const Tablet& tablet) {
           return tablet.started && std::ranges::none_of(tablet.members, [&](NodeId member) {
                    return std::ranges::count(names, servers_.at(member.server).info.name) > 0;
                  });
         });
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

absl::StatusOr<OperationId> Rig::StartMove(const MoveRequest& request) {
  return Ask<OperationId>([&](auto reply) { admin().StartMove(request, reply); });
}

OperationStatus Rig::EndOf(OperationId id) {
  EXPECT_TRUE(RunUntil([&] {
    return Active() != nullptr && admin().MoveProgress(id)->state != OperationState::kRunning;
  }));
  return *admin().MoveProgress(id);
}

}  // namespace gimbal::coordination
