#include "sim/cluster/cluster.h"

#include <algorithm>

#include "sim/world/describe.h"

namespace gimbal::sim {

ServerNumber NumberOf(NodeId node) { return static_cast<uint64_t>(node.server) / kIncarnationsMax; }

std::string NameOf(ServerNumber server) { return fmt::format("s{}", server); }

Cluster::Cluster(World& world, const Shape& shape)
    : world_(world), shape_(shape), servers_(shape.servers), coordinators_(shape.coordinators) {
  for (size_t i = 0; i < shape.servers; ++i) world.network.AddHost();
  for (size_t i = 0; i < shape.coordinators; ++i) {
    coordinator_hosts_.push_back(world.network.AddHost());
  }
  disks_.resize(shape.servers, Disk(shape.disks ? shape.shards : 0));
  etcd_.emplace(world);
  ReviveAll();
}

CoordinatorProcess* Cluster::ActiveCoordinator() {
  for (CoordinatorProcess* coordinator : coordinators_) {
    if (coordinator->admin() != nullptr) return coordinator;
  }
  return nullptr;
}

bool Cluster::IsRunning(NodeId node) const {
  const ServerProcess& server = *servers_[NumberOf(node)];
  return server.info().id == node.server && server.running();
}

bool Cluster::IsSettled() const {
  const auto is_up = [&](NodeId node) { return IsRunning(node) && map_->IsLive(node.server); };
  return !map_->tablets().empty() &&
         std::ranges::all_of(map_->tablets(), [&](const Tablet& tablet) {
           return tablet.started && tablet.IsSettled() && tablet.members.size() == kCopies &&
                  tablet.next_members.empty() && std::ranges::all_of(tablet.members, is_up);
         });
}

bool Cluster::HasEveryServer() const {
  return std::ranges::all_of(servers_, [&](const ServerProcess* server) {
    return !server->running() || map_->IsLive(server->info().id);
  });
}

void Cluster::ReviveAll() {
  for (ServerNumber number = 0; number < shape_.servers; ++number) {
    StartServer(number);
    server(number).Resume();
  }
  for (uint16_t index = 0; index < shape_.coordinators; ++index) {
    StartCoordinator(index);
    coordinator(index).Resume();
  }
}

void Cluster::StartServer(ServerNumber number) {
  if (servers_[number] == nullptr || !server(number).alive()) {
    servers_[number] = &StartNamesake(number);
  }
}

ServerProcess& Cluster::StartNamesake(ServerNumber number) {
  ServerProcess* last = servers_[number];
  // Real ids are random, so nothing may rely on a later incarnation's being higher.
  constexpr uint64_t kStride = 617;
  const uint64_t incarnation =
      last == nullptr ? 1 : (static_cast<uint64_t>(last->info().id) + kStride) % kIncarnationsMax;
  const size_t place = number % shape_.servers_per_machine;
  const ServerInfo info{.id = ServerId{number * kIncarnationsMax + incarnation},
                        .name = NameOf(number),
                        .host = fmt::format("h{}", number - place),
                        .zone = fmt::format("z{}", number % shape_.zones),
                        .port = static_cast<uint16_t>(kFirstPort + place * kPortsPerServer),
                        .shards = shape_.shards,
                        .memory_budget = shape_.memory_budget,
                        .version = std::string(shape_.version)};
  if (last != nullptr) world_.trace.Note("{} starts again", info.name);
  auto process = std::make_unique<ServerProcess>(
      world_, number,
      ShardOptions{
          .server = info,
          .coordinators = shape_.coordinators,
          .chunk_bytes = {shape_.chunk_bytes, shape_.builds_slots ? shape_.chunk_bytes : 0},
          .keeps_memory = shape_.keeps_memory},
      disks_[number], shape_.backlog_bytes,
      last == nullptr ? KeptMemory() : std::exchange(last->kept(), {}));
  ServerProcess& started = *process;
  every_process_.push_back(std::move(process));
  return started;
}

void Cluster::StartCoordinator(uint16_t index) {
  if (coordinators_[index] != nullptr && coordinators_[index]->alive()) return;
  const CoordinatorConfig config{.name = fmt::format("c{}", index),
                                 .address = fmt::format("c{}:7400", index),
                                 .seed = world_.random.Next(),
                                 .tablets_per_shard = shape_.tablets_per_shard,
                                 .auto_recover = shape_.auto_recover};
  if (coordinators_[index] != nullptr) world_.trace.Note("{} restarts", config.name);
  auto process =
      std::make_unique<CoordinatorProcess>(world_, coordinator_hosts_[index], index, config, *etcd_,
                                           [this](const ClusterMap& map) { OnMap(map); });
  coordinators_[index] = process.get();
  every_process_.push_back(std::move(process));
}

void Cluster::OnMap(const ClusterMap& map) {
  const bool rebuilt =
      (awaits_rebuild_ || map.cluster() != map_->cluster()) && !map.tablets().empty();
  const bool newer =
      map.version() > map_->version() && (map.cluster() == map_->cluster() || map_->version() == 0);
  if (!observes_maps || (!newer && !rebuilt)) return;
  if (world_.trace.Shows(Verbosity::kEvents)) NarrateChanges(map);
  map_ = std::make_shared<ClusterMap>(map);
  awaits_rebuild_ = false;
  if (on_new_map) on_new_map();
}

void Cluster::NarrateChanges(const ClusterMap& next) const {
  for (const Tablet& tablet : next.tablets()) {
    const Tablet* before = map_->FindTablet(tablet.slots.first);
    const std::string text = Describe(tablet);
    if (before == nullptr || Describe(*before) != text) {
      world_.trace.Note("map {}: {}", next.version(), text);
    }
  }
}

}  // namespace gimbal::sim
