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
#include "base/time.h"
#include "wire/coverage.h"
#include "wire/region_role.h"

namespace gimbal {

inline constexpr size_t kCopies = 3;

using Nodes = absl::InlinedVector<NodeId, 4>;

inline bool Includes(const Nodes& nodes, NodeId node) {
  return std::find(nodes.begin(), nodes.end(), node) != nodes.end();
}

// kStopping: told to save its state and exit, and expected back.
enum class ServerState : uint8_t { kUp, kDown, kDraining, kStopping };

// Why a server may be away without its data being copied. For a restart its disk keeps its exact
// last state. In maintenance it may lose everything, which counts as one of the two crashes.
enum class PlannedAbsence : uint8_t { kNone, kRestart, kMaintenance };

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
  // Of its program, for operators.
  std::string version;
  // Its witness has seen it die, so it is down for good, and its leases mean nothing.
  bool has_died = false;
  // What clients are told in place of `host` and `port`. Either part may be empty.
  ClientAddress announced;
  bool has_tls = false;
  PlannedAbsence absence = PlannedAbsence::kNone;
  // When that plan lapses, by the coordinator's clock.
  WallMs expected_by = 0;
  // It is draining but has not been told to stop, so it can take tablets that no other server can.
  bool drains_but_stays = false;
  // It was told to stop, and has closed its disk with everything saved.
  bool has_saved = false;
  // A coordinator has found only new processes running. This one is dead, or else the map is a
  // clone's, and it runs in the original. So it is not dialled, and no client is sent there.
  bool is_unproven = false;
  // As clients are told it. The port is zero if it has none.
  ClientAddress gateway;
  // It has been told to stop, and stays a member because any heir would share a machine with
  // another copy. Waiting will not change that, so it may as well save its copies and exit.
  bool has_no_heir = false;
  GIMBAL_FIELDS(id, name, host, zone, port, shards, memory_budget, state, may_free_loaded, version,
                has_died, announced, has_tls, absence, expected_by, drains_but_stays, has_saved,
                is_unproven, gateway, has_no_heir)

  bool Valid() const {
    return id != ServerId{} && shards > 0 && absence <= PlannedAbsence::kMaintenance;
  }
  uint16_t ClientPort(uint16_t shard) const { return port + shard; }
  // What clients are told to dial for the port that is `offset` after the first.
  ClientAddress AddressForClients(uint16_t offset = 0) const {
    return {announced.host.empty() ? host : announced.host,
            static_cast<uint16_t>((announced.port == 0 ? port : announced.port) + offset)};
  }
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

enum class OperationId : uint64_t {};

// What an operation is for, in rising order of priority.
enum class Cause : uint8_t { kNone, kBalancer, kOperator, kDrain, kDeparture, kRepair, kRecovery };

// It makes up for copies that are lost, or are about to be. Any other operation is a move.
inline bool IsRemedy(Cause cause) { return cause >= Cause::kDeparture; }

// When a tablet of a move sets out: with the wave that is under way, the next, or a later one.
enum class Turn : uint8_t { kNow, kNext, kLater };

// What a recovery gave up: in these slots, whatever a copy from before `epoch` has after `cut`
// never happened. See "After a loss" in docs/architecture.md.
struct Void {
  SlotRange slots;
  Version cut{};
  // The cut is an entry that was not known to have committed, so a log that is whole may lack it.
  bool is_pending = false;
  // The first epoch that goes on from the cut.
  Epoch epoch{};
  GIMBAL_FIELDS(slots, cut, is_pending, epoch)

  bool Valid() const { return cut < StartOf(epoch); }
  bool operator==(const Void&) const = default;
};
using Voids = std::vector<Void>;

inline bool AreWithin(const Voids& voids, SlotRange slots, Epoch epoch) {
  return std::ranges::all_of(
      voids, [&](const Void& one) { return slots.Contains(one.slots) && one.epoch <= epoch; });
}

enum class RecoveryStage : uint8_t {
  kNone,
  // No epoch is known to have started since the cut, so the log behind the history is the cut.
  kAtCut,
  // An epoch has started, and none has settled.
  kRepairing,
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
  // Donors that have a complete copy from before a fault removed them. Each may get its seat back.
  Nodes absentees;

  // The operation that is taking it to other members, if it has a `cause`.
  OperationId operation{};
  // Where a move is yet to take it: once its wave begins, or else once this epoch has settled.
  Nodes next_members;
  // Bulk bytes a second for each filling member; 0 leaves it to flow control. See RateMaxOf().
  uint64_t rate_max = 0;
  // Each slot's oldest first. They stay for good, since a disk may come back at any time; but once
  // a recovery has settled and is on the disks, its voids shrink to one that bars every earlier
  // copy.
  Voids voids;
  RecoveryStage recovery = RecoveryStage::kNone;
  // A proposal that is not carried out. Whoever has a copy of its slots seals it and leaves it as
  // it is, so that a cut can be chosen.
  bool frozen = false;
  // Its copies share a machine because no third has room. Its owner then refuses all writes but
  // deletions, since the loss of two machines would lose them.
  bool third_machine_is_full = false;
  // It is being repaired, and the servers are too small for three copies of everything.
  bool repair_cannot_end = false;
  // Two members have synced whole copies, so older ones may leave their disks.
  bool saved_twice = false;

  Cause cause = Cause::kNone;
  Turn turn = Turn::kNow;
  // In a move: the memory that a new member will need for it, and can get ready before its wave.
  uint64_t bytes_expected = 0;
  bool awaits_absentee = false;
  // Fillers that follow the log but pull nothing, because absentees are expected to replace them.
  Nodes stand_ins;
  // Absentees that are members again, and so lack only what they missed.
  Nodes returned;
  // Since format 8.
  RegionRole role;
  // Only in the coordinator's draft, and never sent (see coordinator/ledger/log_members.h): at most
  // one shard, which takes the log to a third machine while the copies are on two.
  Nodes log_members;
  // Only in the draft too: donors that were dropped before they had the older data. The next
  // coordinator takes them for complete, which at worst gives them one more try.
  Nodes partial_donors;

  GIMBAL_FIELDS(slots, epoch, members, started, history, settled, filling, donors, absentees,
                operation, next_members, rate_max, voids, recovery, frozen, third_machine_is_full,
                saved_twice, cause, turn, bytes_expected, awaits_absentee, stand_ins, returned,
                repair_cannot_end, role)

  bool Valid() const { return members.size() >= kCopies && AreWithin(voids, slots, epoch); }
  NodeId Owner() const { return members.front(); }
  bool IsSettled() const { return settled == epoch; }
  // Every write from now on gets a higher version. Until a proposal starts, older epochs may write.
  Version Reached() const {
    return started || Planted("once.since_trusts_a_proposal") ? StartOf(epoch) : Version{};
  }
  bool IsMoving() const { return cause != Cause::kNone && !IsRemedy(cause); }
  // In a move that the balancer has planned.
  bool IsBalancing() const { return cause == Cause::kBalancer || cause == Cause::kDrain; }
  // It stays with its members until its wave begins.
  bool IsQueued() const { return turn != Turn::kNow; }
  bool IsUnderRepair() const { return !IsMoving() && (!donors.empty() || IsRecovering()); }
  // A repair that copies nothing for kAbsenteeWait, because the member that it replaces may return.
  bool AwaitsAnAbsentee() const { return awaits_absentee && !absentees.empty(); }

  bool IsRecovering() const { return recovery != RecoveryStage::kNone; }
};

// Its members, and then its log members.
inline Nodes AllInTheLog(const Tablet& tablet) {
  Nodes all = tablet.members;
  all.insert(all.end(), tablet.log_members.begin(), tablet.log_members.end());
  return all;
}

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
  // Each replaces that of its address.
  std::vector<Coverage> coverage;
  GIMBAL_FIELDS(cluster, from, to, servers, servers_removed, tablets, balancer_on, skipped,
                former_cluster, coverage)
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
  const ServerInfo* FindDialable(ServerId id) const {
    const ServerInfo* server = FindServer(id);
    return server == nullptr || server->is_unproven ? nullptr : server;
  }
  // Clients may be redirected to it.
  bool IsShown(ServerId id) const { return IsLive(id) && FindDialable(id) != nullptr; }
  bool HasDied(ServerId id) const {
    const ServerInfo* server = FindServer(id);
    return server != nullptr && server->has_died;
  }
  const Tablet* FindTablet(Slot slot) const;
  std::span<const Tablet> Overlapping(SlotRange slots) const;

  // For each tablet, the server that clients are told is its primary.
  std::vector<ServerId> Primaries() const;
  // Empty if it is not in the map.
  ClientAddress AddressOf(ServerId primary) const;
  // Only of addresses that cover any slot.
  const std::map<ClientAddress, BySweep<SlotSet>>& coverage() const { return coverage_; }
  BySweep<SlotSet> CoverageOf(const ClientAddress& address) const;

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

  // For a client that has an earlier version. A tablet also counts if the server of a member has
  // come or gone. Both may include more than has changed.
  std::vector<const Tablet*> TabletsChangedAfter(MapVersion version) const;
  bool LiveServersChangedAfter(MapVersion version) const { return live_changed_at_ > version; }

  // Returns false, and changes nothing, if the update does not follow from this map.
  bool Apply(const MapUpdate& update);
  MapUpdate Snapshot() const;

 private:
  bool ApplyTablets(const MapUpdate& update);
  // Before the update's servers are applied.
  void NoteServersThatComeOrGo(const MapUpdate& update);

  uint64_t cluster_ = 0;
  uint64_t former_cluster_ = 0;
  MapVersion version_ = 0;
  std::vector<SkippedVersions> skipped_;
  bool balancer_on_ = false;
  std::map<ServerId, ServerInfo> servers_;
  std::vector<Tablet> tablets_;
  std::map<ClientAddress, BySweep<SlotSet>> coverage_;
  // The last slot of each tablet. Unlike thousands of tablets, these stay in the cache for
  // searches.
  std::vector<Slot> last_slots_;
  // By tablet.
  std::vector<MapVersion> changed_at_;
  MapVersion live_changed_at_ = 0;
};

}  // namespace gimbal
