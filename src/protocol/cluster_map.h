#pragma once

// The map is what the coordinator has decided and etcd has recorded. Shards derive all their work
// from it. So there are no orders that could be lost, and a deposed coordinator can only send maps
// that are old, never ones that are wrong.

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/fields.h"
#include "base/ids.h"
#include "base/marks.h"
#include "base/slot.h"

namespace gimbal {

// Three copies, so that an acknowledged write survives any two crashes.
inline constexpr size_t kCopies = 3;

using Nodes = absl::InlinedVector<NodeId, 4>;

inline bool Includes(const Nodes& nodes, NodeId node) {
  return std::find(nodes.begin(), nodes.end(), node) != nodes.end();
}

// A server that is kStopping has been told to save its state and exit, and is expected to come
// back.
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
  // The slots that this server loaded from its disk are served by others, so it may free those
  // copies.
  bool may_free_loaded = false;
  GIMBAL_FIELDS(id, name, host, zone, port, shards, memory_budget, state, may_free_loaded)

  bool Valid() const { return id != ServerId{} && shards > 0; }
  uint16_t ClientPort(uint16_t shard) const { return port + shard; }
  uint16_t PeerPort(uint16_t shard) const { return port + shards + shard; }
  uint16_t HttpPort() const { return port + 2 * shards; }
  uint16_t BulkPort() const { return port + 2 * shards + 1; }
};

// The members that held some slots in an earlier epoch.
struct Membership {
  SlotRange slots;
  Epoch epoch{};
  Nodes members;
  GIMBAL_FIELDS(slots, epoch, members)

  bool Valid() const { return !members.empty(); }
};

enum class MoveId : uint64_t {};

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
  // The donors that were complete when a fault removed them. Each may be made a member again, once.
  Nodes absent_members;

  // The move that this epoch belongs to. It is 0 for a repair, which takes priority over moves.
  MoveId move{};
  // For a move that takes two steps: the members to propose once this epoch has settled.
  Nodes next_members;
  // Bulk bytes a second for each filling member; 0 leaves it to flow control. See RateMaxOf()
  // and, for a repair, AwaitsAnAbsentMember().
  uint64_t rate_max = 0;
  // An operator has allowed the owner to go on without logs and intervals that it cannot reach.
  // Carried from epoch to epoch until one settles, or one more member or donor is down.
  bool accept_loss = false;

  GIMBAL_FIELDS(slots, epoch, members, started, history, settled, filling, donors, absent_members,
                move, next_members, rate_max, accept_loss)

  bool Valid() const { return members.size() >= kCopies; }
  NodeId Owner() const { return members.front(); }
  bool IsSettled() const { return settled == epoch; }
  // Returns a version that every future write exceeds. For a proposal that is 0, because older
  // epochs may write until it starts.
  Version Reached() const {
    return started || Planted("once.since_trusts_a_proposal") ? StartOf(epoch) : Version{};
  }
  bool IsUnderRepair() const { return move == MoveId{} && !donors.empty(); }
  // Whether this is a repair that copies nothing for kAbsentMemberWait, because the member that it
  // replaces may return.
  bool AwaitsAnAbsentMember() const {
    return move == MoveId{} && rate_max != 0 && !absent_members.empty();
  }
};

// Counts the changes to the map, from 0 for an empty one, across coordinators.
using MapVersion = uint64_t;

// Everything that changed between two versions of the map, with the values of the later one. It can
// therefore be applied to any version in between. An update from version 0 is a snapshot, which
// replaces any older map.
struct MapUpdate {
  // Drawn when the map is first written, so that another cluster's map is never taken for ours.
  // It is also the seed of the index's secret, so no client may learn it.
  uint64_t cluster = 0;
  MapVersion from = 0;
  MapVersion to = 0;
  std::vector<ServerInfo> servers;
  std::vector<ServerId> servers_removed;
  // These tablets replace the ones that they overlap, and must cover those entirely.
  std::vector<Tablet> tablets;
  bool balancer_on = false;
  // Servers may write the kinds of record that this format has. It never falls.
  uint32_t record_format = 0;
  GIMBAL_FIELDS(cluster, from, to, servers, servers_removed, tablets, balancer_on, record_format)
  static constexpr size_t kFieldsAdded = 1;
};

// The servers and tablets of a cluster at one version.
//
// Invariants:
// - The tablets are in slot order and cover every slot once, or there are none.
// - A tablet has at least kCopies members, each on a different server.
// - settled <= epoch. A settled epoch has started, and has no filling member and no donor.
// - Only a proposal has a history, and that is of earlier epochs.
// - Filling nodes are members. Absent members are donors and are not members.
class ClusterMap {
 public:
  uint64_t cluster() const { return cluster_; }
  MapVersion version() const { return version_; }
  bool balancer_on() const { return balancer_on_; }
  uint32_t record_format() const { return record_format_; }
  const std::map<ServerId, ServerInfo>& servers() const { return servers_; }
  // In slot order. Empty before `gimbal init`; afterwards they cover every slot.
  const std::vector<Tablet>& tablets() const { return tablets_; }

  const ServerInfo* FindServer(ServerId id) const;
  // Whether the server is in the map and is not down.
  bool IsLive(ServerId id) const;
  const Tablet* FindTablet(Slot slot) const;
  std::span<const Tablet> Overlapping(SlotRange slots) const;

  // Whether one of tablets(), or a server among its members, may have changed after that version.
  bool ChangedSince(const Tablet& tablet, MapVersion version) const {
    return changed_at_[&tablet - tablets_.data()] > version;
  }
  bool ServersChangedSince(MapVersion version) const { return servers_changed_at_ > version; }

  // Counts the tablet's members that are live and not filling.
  size_t CountCompleteCopies(const Tablet& tablet) const;
  // Whether the tablet's filling restores a lost copy, as in a repair or in a move during which a
  // server has died.
  bool IsRestoring(const Tablet& tablet) const;
  // Returns the cap on the tablet's bulk rate, or 0 for none. No cap applies while a lost copy is
  // being restored.
  uint64_t RateMaxOf(const Tablet& tablet) const {
    return tablet.rate_max == 0 || IsRestoring(tablet) ? 0 : tablet.rate_max;
  }

  // Returns false, and changes nothing, if the update does not follow from this map.
  bool Apply(const MapUpdate& update);
  MapUpdate Snapshot() const;

  // Only for a map that this program's coordinator made, since Apply() does not verify all of them.
  void CheckInvariants() const;

 private:
  void NoteChangedServers(const MapUpdate& update);

  uint64_t cluster_ = 0;
  MapVersion version_ = 0;
  bool balancer_on_ = false;
  uint32_t record_format_ = 0;
  std::map<ServerId, ServerInfo> servers_;
  std::vector<Tablet> tablets_;
  // For each tablet, and for all servers together: the end of the last update that changed it.
  std::vector<MapVersion> changed_at_;
  MapVersion servers_changed_at_ = 0;
};

}  // namespace gimbal
