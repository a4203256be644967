#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <vector>

#include "sim/cluster/coordinator_process.h"
#include "sim/cluster/fake_etcd.h"
#include "sim/cluster/server_process.h"

namespace gimbal::sim {

struct Shape {
  size_t servers = 7;
  // The last so many of them are down when the cluster is formed.
  size_t spare_servers = 0;
  uint16_t shards = 1;
  uint16_t coordinators = 2;
  size_t zones = 1;
  // Only by name: each server still has a Host of its own in the network.
  size_t servers_per_machine = 1;
  size_t tablets_per_shard = 1;
  size_t chunk_bytes = 256;
  uint64_t memory_budget = uint64_t{1} << 30;
  bool disks = false;
  // What may wait for a disk. It is small, so that in a short run disks fall behind.
  size_t backlog_bytes = 256 * 1024;
  bool auto_recover = false;
  // If not, every server merges the records of a fill as they come, as a nearly full one does.
  bool builds_slots = true;
  // Servers pass their memory on in a restart.
  bool keeps_memory = false;
  // What servers say that they run. Without one, replicas are listed as beside a server of 0.3.
  std::string_view version;
};

// Servers are numbered from 0, and server n runs on host n under the name "sn".
using ServerNumber = Host;

// A machine is named "hn" after its first server, and its servers' ports are this far apart.
inline constexpr uint16_t kFirstPort = 7000;
inline constexpr uint16_t kPortsPerServer = 100;

ServerNumber NumberOf(NodeId node);
std::string NameOf(ServerNumber server);

// The processes of one cluster, and the truth about them. It must be the first to add hosts.
class Cluster {
 public:
  Cluster(World& world, const Shape& shape);

  const Shape& shape() const { return shape_; }
  FakeEtcd& etcd() { return *etcd_; }
  // The latest incarnation, dead or alive.
  ServerProcess& server(ServerNumber number) { return *servers_[number]; }
  auto servers() {
    return servers_ | std::views::transform([](auto* each) -> ServerProcess& { return *each; });
  }
  // It must be running.
  const Shard& ShardOf(NodeId node) { return server(NumberOf(node)).loop(node.shard).shard(); }
  // Swap it only while the server is down.
  Disk& disk(ServerNumber number) { return disks_[number]; }
  CoordinatorProcess& coordinator(uint16_t index) { return *coordinators_[index]; }
  // Null if no running coordinator believes that it is.
  CoordinatorProcess* ActiveCoordinator();

  // The newest map that any coordinator has known to be recorded.
  const ClusterMap& map() const { return *map_; }
  std::shared_ptr<const ClusterMap> SharedMap() const { return map_; }
  const Tablet& TabletOf(Slot slot) const { return *map_->FindTablet(slot); }
  // Called inside a coordinator's turn, when map() has changed.
  std::function<void()> on_new_map;
  // False while etcd holds an old map, whose successors are not the truth.
  bool observes_maps = true;

  // No coordinator may be running. A map that is made anew may have a lower version than the last.
  void EmptyEtcd() {
    etcd_->values.clear();
    awaits_rebuild_ = true;
  }

  bool IsRunning(NodeId node) const;
  // Every tablet has three complete copies on running servers, and nothing more is planned for it.
  bool IsSettled() const;
  // Every running server is in the map, and not as down.
  bool HasEveryServer() const;

  // Starts whatever has crashed, and resumes whatever is paused.
  void ReviveAll();
  // Does nothing if it is alive.
  void StartServer(ServerNumber number);
  void StartCoordinator(uint16_t index);
  // A second process under that server's name, which server() does not return.
  ServerProcess& StartNamesake(ServerNumber number);

 private:
  void OnMap(const ClusterMap& map);
  void NarrateChanges(const ClusterMap& next) const;

  World& world_;
  const Shape shape_;
  std::optional<FakeEtcd> etcd_;
  std::vector<Host> coordinator_hosts_;
  std::vector<Disk> disks_;
  std::vector<ServerProcess*> servers_;
  std::vector<CoordinatorProcess*> coordinators_;
  std::vector<std::unique_ptr<Process>> every_process_;
  bool awaits_rebuild_ = false;
  std::shared_ptr<const ClusterMap> map_ = std::make_shared<ClusterMap>();
};

}  // namespace gimbal::sim
