#pragma once

// What the coordinator has decided and etcd has recorded. Shards derive all their work from it:
// there are no orders to lose, and nothing that a deposed coordinator can say is untrue.

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/fields.h"
#include "base/ids.h"
#include "base/marks.h"
#include "base/slot.h"

namespace gimbal {

inline constexpr size_t kCopies = 3;

using Nodes = absl::InlinedVector<NodeId, 4>;

inline bool Includes(const Nodes& nodes, NodeId node) {
  return std::find(nodes.begin(), nodes.end(), node) != nodes.end();
}

// kStopping: told to save its state and exit, and expected back.
enum class ServerState : uint8_t { kUp, kDown, kDraining, kStopping };

struct ServerInfo {
  ServerId id{};
  std::string name;
  std::string host;
  std::string zone;
  uint16_t port = 0;
  uint16_t shards = 1;
  uint64_t memory_budget = 0;
  ServerState state = ServerState::kUp;
  // The slots that it loaded from its disk are served without it, so those copies may be freed.
  bool may_free_loaded = false;
  GIMBAL_FIELDS(id, name, host, zone, port, shards, memory_budget, state, may_free_loaded)

  bool Valid() const { return id != ServerId{} && shards > 0; }
  uint16_t ClientPort(uint16_t shard) const { return port + shard; }
  uint16_t PeerPort(uint16_t shard) const { return port + shards + shard; }
  uint16_t HttpPort() const { return port + 2 * shards; }
  uint16_t BulkPort() const { return port + 2 * shards + 1; }
};

// Who held some slots in an earlier epoch.
struct Membership {
  SlotRange slots;
  Epoch epoch{};
  Nodes members;
  GIMBAL_FIELDS(slots, epoch, members)

  bool Valid() const { return !members.empty(); }
};

enum class MoveId : uint64_t {};

// A loss that an operator has accepted, by `gimbal accept-loss` or `gimbal recover`. It is carried
// from epoch to epoch until one settles. See "After a loss" in docs/protocol.md.
struct Recovery {
  // The epoch that was proposed when it was accepted. It covers only earlier ones.
  Epoch epoch{};
  // That epoch's owner, which alone decides what the slots held before it. It is nobody once that
  // shard has stopped being a member.
  NodeId decider;
  // The members and donors that were live then. The decider pulls from no others.
  Nodes sources;
  // The donors that were down then.
  Nodes given_up;
  GIMBAL_FIELDS(epoch, decider, sources, given_up)
};

struct Tablet {
  SlotRange slots;
  Epoch epoch{};
  // Owner first. At least kCopies, each on a different server.
  Nodes members;

  // Until the epoch is known to have started it is a proposal, which its owner carries out.
  bool started = false;
  // For a proposal: every earlier epoch of these slots, back to the last one known to have
  // started, newest first. Empty once started, and for the very first epoch.
  std::vector<Membership> history;

  // The latest epoch whose members all reported complete copies. Older copies may be freed.
  Epoch settled{};
  // Members not known to be complete.
  Nodes filling;
  // The lineage: members removed since `settled`, which keep their copies.
  Nodes donors;
  // Donors that were complete when a fault removed them. Each may get its seat back, once.
  Nodes absentees;

  // The move that this epoch belongs to; none for a repair, which outranks moves.
  MoveId move{};
  // For a move that takes two steps: the members to propose once this epoch has settled.
  Nodes next_members;
  // Bulk bytes a second for each filling member; 0 leaves it to flow control. See RateMaxOf()
  // and, for a repair, AwaitsAnAbsentee().
  uint64_t rate_max = 0;
  // The recovery's decider may skip what none of its sources has. This ends when a source is down.
  bool accept_loss = false;

  GIMBAL_FIELDS(slots, epoch, members, started, history, settled, filling, donors, absentees, move,
                next_members, rate_max, accept_loss)

  // It travels beside the tablet, in MapUpdate::recoveries, since format 3 has no place for it.
  std::optional<Recovery> recovery;

  bool Valid() const { return members.size() >= kCopies; }
  NodeId Owner() const { return members.front(); }
  bool IsSettled() const { return settled == epoch; }
  // Every write from now on gets a higher version. Until a proposal starts, older epochs may write.
  Version Reached() const {
    return started || Planted("once.since_trusts_a_proposal") ? StartOf(epoch) : Version{};
  }
  bool IsUnderRepair() const { return move == MoveId{} && !donors.empty(); }
  // A repair that copies nothing for kAbsenteeWait, because the member that it replaces may return.
  bool AwaitsAnAbsentee() const { return move == MoveId{} && rate_max != 0 && !absentees.empty(); }

  // Whether an operator has agreed to go on without the log of that epoch.
  bool HasGivenUp(const Membership& earlier) const;
  bool IsDecider(NodeId node) const { return recovery && recovery->decider == node; }
  // The recovery would have to be run again if the decider stopped being a member now.
  bool NeedsItsDecider() const { return recovery && Includes(filling, recovery->decider); }
  // A filler may use only copies that were installed in this epoch or a later one.
  Epoch FirstEpochToPull(NodeId filler) const {
    return recovery && !IsDecider(filler) ? recovery->epoch : Epoch{};
  }
};

struct TabletRecovery {
  SlotRange slots;
  Recovery recovery;
  GIMBAL_FIELDS(slots, recovery)
};

// Rises with each change to the map, from 0 for an empty one, across coordinators.
using MapVersion = uint64_t;

// Each term begins by skipping a random number of versions, which none of the map's ancestors can
// have had. Whoever has seen one of them shows that etcd was rolled back, however far the map has
// counted since.
struct SkippedVersions {
  MapVersion after = 0;
  MapVersion before = 0;
  GIMBAL_FIELDS(after, before)

  bool Contains(MapVersion version) const { return after < version && version < before; }
};

// All that changed between two maps, as it is in the later one; so it also serves any map in
// between. From version 0 it is a snapshot, which replaces any older map.
struct MapUpdate {
  // Drawn when the map is first written, so that another cluster's map is never taken for ours.
  // It is also the seed of the index's secret, so no client may learn it.
  uint64_t cluster = 0;
  MapVersion from = 0;
  MapVersion to = 0;
  std::vector<ServerInfo> servers;
  std::vector<ServerId> servers_removed;
  // They replace the tablets that they overlap, and cover those entirely.
  std::vector<Tablet> tablets;
  bool balancer_on = false;
  // Those since `from`, oldest first.
  std::vector<SkippedVersions> skipped;
  // A map that is rebuilt from the disks takes their cluster's number. This is the one that it had
  // until then, while it had no tablets.
  uint64_t former_cluster = 0;
  // Tablet::recovery, for those of the tablets that have one.
  std::vector<TabletRecovery> recoveries;
  GIMBAL_FIELDS(cluster, from, to, servers, servers_removed, tablets, balancer_on, skipped,
                former_cluster, recoveries)
  static constexpr size_t kFieldsAdded = 3;

  void Add(const Tablet& tablet);
};

class ClusterMap {
 public:
  uint64_t cluster() const { return cluster_; }
  uint64_t former_cluster() const { return former_cluster_; }
  MapVersion version() const { return version_; }
  const std::vector<SkippedVersions>& skipped() const { return skipped_; }
  // False if a map of this cluster with that version cannot be this one or an ancestor of it.
  bool DescendsFrom(MapVersion version) const;
  bool balancer_on() const { return balancer_on_; }
  const std::map<ServerId, ServerInfo>& servers() const { return servers_; }
  // In slot order. Empty before `gimbal init`; afterwards they cover every slot.
  const std::vector<Tablet>& tablets() const { return tablets_; }

  const ServerInfo* FindServer(ServerId id) const;
  // Known, and not down.
  bool IsLive(ServerId id) const;
  const Tablet* FindTablet(Slot slot) const;
  std::span<const Tablet> Overlapping(SlotRange slots) const;

  // Its live members that are not filling.
  size_t CountCompleteCopies(const Tablet& tablet) const;
  // Its filling restores a lost copy: it is a repair, or a move that a server has died in.
  bool IsRestoring(const Tablet& tablet) const;
  // An operator's cap does not hold that back.
  uint64_t RateMaxOf(const Tablet& tablet) const {
    return tablet.rate_max == 0 || IsRestoring(tablet) ? 0 : tablet.rate_max;
  }

  // Servers with the same host are on one machine, and fail together.
  size_t CountMachines(const Nodes& nodes) const;
  // Whether the servers are on kCopies machines or more. One that is down counts for as long as it
  // is listed. One that is draining does not, unless it is among those that are `expected_back`.
  bool KnowsThreeMachines(const Nodes& expected_back = {}) const;
  // Its members are on kCopies machines, and so are the copies that are sure to be complete.
  bool IsOnThreeMachines(const Tablet& tablet) const;
  // It is known not to be, for another reason than that a lost copy is being made again.
  bool SharesAMachine(const Tablet& tablet) const;

  // The recovery that begins if a loss is accepted by this proposal.
  Recovery RecoveryFor(const Tablet& proposal) const;

  // Returns false, and changes nothing, if the update does not follow from this map.
  bool Apply(const MapUpdate& update);
  MapUpdate Snapshot() const;

 private:
  void AttachRecoveries(const MapUpdate& update);

  uint64_t cluster_ = 0;
  uint64_t former_cluster_ = 0;
  MapVersion version_ = 0;
  std::vector<SkippedVersions> skipped_;
  bool balancer_on_ = false;
  std::map<ServerId, ServerInfo> servers_;
  std::vector<Tablet> tablets_;
  // The last slot of each tablet. Unlike thousands of tablets, these stay in the cache for
  // searches.
  std::vector<Slot> last_slots_;
};

}  // namespace gimbal
