#pragma once

// What an operator can ask of the active coordinator, and what comes back.

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include <optional>
#include "base/fields.h"
#include "base/latency_counts.h"
#include "base/slot.h"
#include "base/time.h"
#include "wire/cluster_map.h"
#include "wire/report_messages.h"

namespace gimbal {

// Requests a second.
struct Traffic {
  double reads = 0;
  double writes = 0;
};

// Of all of a server's shards.
struct ServerDisk {
  bool present = false;
  uint64_t bytes = 0;
  // It was told to stop; and it has, with everything saved.
  bool stopping = false;
  bool closed = false;
  // What it found at its start.
  uint64_t records_loaded = 0;
  WallMs saved_at = 0;
  bool stopped_cleanly = false;
  std::vector<std::string> alarms;
};

struct ServerStatus {
  // The name's current incarnation.
  ServerInfo info;
  // It is much slower than the others, and so is given no tablets.
  bool limping = false;
  // It has stopped reporting, but has not been declared down.
  bool silent = false;
  // It reports, but cannot be reached at the address that it announces.
  bool unreachable = false;
  // The servers to which its links are broken. For their tablets it counts as down.
  std::vector<std::string> cut_off_from;
  // It still has the map from before a rebuild.
  bool lacks_rebuilt_map = false;
  // By its first shard.
  uint16_t coordinators_reached = 0;
  // Every copy held.
  uint64_t records = 0;
  uint64_t memory_used = 0;
  Traffic traffic;
  uint32_t slots_owned = 0;
  // Tablets of which it is a member or a donor. A drain is over when this is 0.
  uint32_t copies = 0;
  ServerDisk disk;
  // Of its wall clock, against the median of its peers'; negative if it is behind.
  WallMs clock_ahead = 0;
};

enum class TabletState : uint8_t { kOk, kMoving, kRepairing, kUnavailable };

// Some of a tablet's slots, as a server has loaded them.
struct DiskCopy {
  std::string server;
  Holding holding;
  WallMs saved_at = 0;
};

// Servers are given by name.
struct TabletStatus {
  SlotRange slots;
  Epoch epoch{};
  std::string owner;
  std::vector<std::string> backups;
  std::vector<std::string> filling;
  // Those of `filling` that cannot go on until memory is found.
  std::vector<std::string> lacking_memory;
  // Those that copy nothing, because the servers that they replace are expected back.
  std::vector<std::string> stand_ins;
  std::vector<std::string> donors;
  // Those of `donors` that may get their seats back.
  std::vector<std::string> absentees;
  TabletState state = TabletState::kOk;
  std::optional<OperationId> operation;
  // It waits for its wave.
  bool queued = false;
  bool started = false;
  // How far it is from three complete copies on live servers. A move's donors make up for fillers.
  uint32_t copies_missing = 0;
  // The cluster knows of three machines, and it is on fewer.
  bool shares_a_machine = false;
  // The share of its slots that the slowest member has complete.
  double progress = 1;
  Traffic traffic;
  uint64_t records = 0;
  uint64_t key_value_bytes = 0;
  // Only while it is unavailable.
  std::vector<DiskCopy> disks;
  // Those have each slot, in a complete copy that is not known to be old.
  bool all_on_disks = false;
};

struct HotKeyStatus {
  // Escaped as in C. A long one is cut, and ends with its digest.
  std::string key;
  Slot slot = 0;
  std::string owner;
  // At all its copies, estimated from a sample.
  Traffic traffic;
  // Of the shard that owns it.
  bool owner_saturated = false;
};

struct ZoneStatus {
  std::string name;
  // Why the cluster would not keep its data and go on taking writes without it; empty if it would.
  std::string risk;
};

struct ClusterStatus {
  // Every tablet has three complete copies on live servers. False before init.
  bool replicated = false;
  // And none of them shares a machine.
  bool healthy = false;
  // The age of the oldest report of a member on which that rests.
  Duration unheard{};
  std::string coordinator;
  MapVersion map_version = 0;
  bool balancer_on = false;
  // Some tablet refuses writes, and follows another cluster.
  bool is_standby = false;
  // How many more servers could be lost, with the memory left to make their copies again.
  uint32_t repairable_crashes = 0;
  // Both by name.
  std::vector<ZoneStatus> zones;
  std::vector<ServerStatus> servers;
  std::vector<TabletStatus> tablets;
  // Busiest first.
  std::vector<HotKeyStatus> hot_keys;
  // What keeps copies from being made or moved, each as a sentence.
  std::vector<std::string> obstacles;
};

// Who owns a range while its target fills. See docs/operations.md.
enum class Way : uint8_t {
  // Only in a request: the move chooses.
  kAuto,
  // The source.
  kCopyFirst,
  // The target.
  kOwnershipFirst,
  // The source's backups.
  kThroughBackups,
};

inline constexpr uint32_t kWavesMax = 256;

struct MoveRequest {
  SlotRange slots;
  // A server's name.
  std::string to;
  bool new_backups = false;
  Way way = Way::kAuto;
  // Bulk bytes a second for the whole move; 0 leaves it to the shards' spare time.
  uint64_t rate_max = 0;
  // If it is not given: one for a named way, and otherwise as many as the range's size calls for.
  std::optional<uint32_t> waves;
  // It begins no wave until it is resumed.
  bool paused = false;
  GIMBAL_FIELDS(slots, to, new_backups, way, rate_max, waves, paused)
};

enum class OperationState : uint8_t { kRunning, kDone, kOvertaken, kCancelled };

// The p99 of a range's requests inside the servers; zero where there were none.
struct MoveLatency {
  Duration before{};
  Duration during{};
  Duration after{};
  GIMBAL_FIELDS(before, during, after)
};

enum class Phase : uint8_t {
  // For its next wave or step.
  kWaiting,
  kCopying,
  // Its copies are complete, and have yet to be saved or to get their final owner.
  kHandingOver,
  // It is paused once the waves that have begun have arrived.
  kPausing,
  kPaused,
  // The donors are giving their memory back.
  kReleasing,
  kEnded,
};

struct OperationStatus {
  OperationId id{};
  Cause cause = Cause::kOperator;
  std::string reason;
  // Of an operator's move. A step of the balancer has its slots and its target here too.
  MoveRequest request;
  OperationState state = OperationState::kRunning;
  Phase phase = Phase::kWaiting;
  // For kOvertaken and kCancelled, what happened. For kDone it is empty, unless a fault held it up,
  // a later move took over or a donor was too busy to free its memory in time.
  std::string why;
  // Why some slots of an operator's move cannot go on now.
  std::string waits_for;
  // Those that have not arrived.
  uint32_t tablets = 0;
  uint32_t waves = 0;
  uint32_t waves_done = 0;
  // The target owns the whole range, and serves it.
  bool handed_over = false;
  // Summed over the members that filled.
  FillCounts filled;
  // What `filled.bytes` is expected to reach.
  uint64_t bytes_total = 0;
  // The longest of the tablets' pauses.
  Duration handover{};
  Duration elapsed{};
  // The last one taken.
  Way way = Way::kOwnershipFirst;
  std::string why_this_way;
  uint32_t changes_of_way = 0;
  // From the start until the last member was complete, or until now.
  Duration copy_time{};
  MoveLatency p99;
};

inline constexpr Duration kMaintenanceMax = 24h;

struct AbsenceRequest {
  // Of a server, or else of a zone.
  std::string name;
  // kNone ends the wait for them.
  PlannedAbsence kind = PlannedAbsence::kNone;
  // Of maintenance. It is enough for a reboot.
  Duration length = 15min;
};

// One step that the balancer would take.
struct PlannedMove {
  SlotRange slots;
  // Names, owner first.
  std::vector<std::string> from;
  std::vector<std::string> to;
  uint64_t bytes = 0;
  std::string reason;
};

// The state from which some slots go on after a loss.
struct Cut {
  SlotRange slots;
  // The furthest that an unbroken chain of copies reaches.
  Version version{};
  // That is an entry which was not known to have committed.
  bool is_pending = false;
  // The log is known to have no write of these slots after the cut, up to here.
  Version unwritten_through{};
  // Otherwise no chain begins at 0, and the slots go on empty.
  bool has_copy = false;
  // The newest epoch in the chain.
  Epoch installed{};
  // When the slots were in that state; 0 if a running server has it, or none.
  WallMs saved_at = 0;
  // Who has the chain, furthest first.
  Nodes sources;
  // Who has records above the cut, and a version that none of those is after.
  Nodes fragments;
  Version last_write{};
  // The newest copies are from disks that were closed in that epoch, and have had no start since.
  bool was_closed = false;
  // Some copy begins after a write that the chain does not reach.
  bool has_gap = false;

  // The rest says how much is lost. A running server has the last epoch that may have served:
  bool is_intact = false;
  // The slots were written beyond the cut some seconds before they were lost.
  bool is_behind = false;
  // The last time as of which a coordinator knows how far they were written; 0 if there is none.
  WallMs noted_at = 0;
  // They have every write that was acknowledged before then; 0 if that is unknown.
  WallMs whole_as_of = 0;

  bool operator==(const Cut&) const = default;
};

struct RecoveryRequest {
  SlotRange slots = kAllSlots;
  // Otherwise it is refused unless the disks have everything, as of just before a crash.
  bool accept_loss = false;
  bool dry_run = false;
  // RecoveryPlan::fragments, once those have been saved.
  uint64_t salvaged = 0;
  // No operator is looking on, so every disk must be back, and known to be fresh.
  bool is_unattended = false;

  // It takes the servers that are not heard for given up, and changes nothing.
  bool IsTrialOfALoss() const { return accept_loss && dry_run; }
};

struct RecoveryPlan {
  // Of the tablets.
  std::vector<SlotRange> slots;
  std::vector<Cut> cuts;
  // Stands for the records above the cuts; 0 if there are none.
  uint64_t fragments = 0;
  // Those that a salvage must ask.
  std::map<ServerId, ServerInfo> servers;
  // Otherwise nothing has changed: it was a dry run, or the fragments must be saved first.
  bool is_recorded = false;
};

// A decision or an observation, for logs and the dashboard.
struct Event {
  // Rises by one, within one coordinator process.
  uint64_t sequence = 0;
  WallMs at = 0;
  // "election", "server", "network", "init", "repair", "move", "drain", "balancer" or "loss".
  std::string kind;
  std::string text;
};

// The requests that all shards reported within one second, and whether data moved in it.
struct LatencySecond {
  WallMs at = 0;
  LatencyCounts latency;
  bool moving = false;
  bool repairing = false;
};

// The words that operators see.
std::string_view NameOf(ServerState state);
std::string_view NameOf(PlannedAbsence absence);
std::string_view NameOf(TabletState state);
std::string_view NameOf(OperationState state);
std::string_view NameOf(Way way);
std::string_view NameOf(Cause cause);
std::string_view NameOf(Phase phase);

// A refusal changes nothing, and its message is meant for the operator. Only kUnavailable is worth
// repeating, here or at another coordinator: the request came too early, or the coordinator was
// deposed before it knew whether the change was recorded.
class Admin {
 public:
  // Called once, perhaps before the call returns: with a refusal, or when the change is recorded.
  using Done = std::function<void(absl::Status)>;
  template <typename T>
  using Reply = std::function<void(absl::StatusOr<T>)>;

  virtual ~Admin() = default;

  virtual ClusterStatus Status() const = 0;

  // Lays the tablets out over every live server; they serve once Status() is healthy. kUnavailable
  // while there are fewer than `servers`. Changes nothing if there are tablets.
  virtual void Init(size_t servers, Done done) = 0;

  virtual void StartMove(const MoveRequest& request, Reply<OperationId> reply) = 0;
  // Sends the slots back to their members. Follow it by MoveProgress().
  virtual void CancelMove(OperationId id, Done done) = 0;
  // Makes a running move take that way from now on.
  virtual void SetWay(OperationId id, Way way, Done done) = 0;
  // Lets it begin only so many more waves: 0 pauses it, and nothing resumes it.
  virtual void AllowWaves(OperationId id, std::optional<uint32_t> waves, Done done) = 0;
  // An operation outlives its coordinator: ask the next one. kNotFound once it is long over.
  virtual absl::StatusOr<OperationStatus> MoveProgress(OperationId id) const = 0;
  // Operators' moves, running and recent.
  virtual std::vector<OperationStatus> Moves() const = 0;
  // Of every cause.
  virtual std::vector<OperationStatus> Operations(bool with_ended) const = 0;

  // Follow it by ServerStatus::copies. Without `force` it makes no copies share a machine. With
  // it, a server that is down is given up too.
  virtual void Drain(const std::string& server, bool force, Done done) = 0;
  virtual void CancelDrain(const std::string& server, Done done) = 0;

  // Gives the servers concerned, as they were before. A restart is over when they have other ids.
  virtual void PlanAbsence(const AbsenceRequest& request, Reply<std::vector<ServerInfo>> reply) = 0;

  // Gives the balancer's plan, which is empty when there is nothing to gain. Unless it is a dry
  // run, the balancer then works until it is done, a few steps at a time, whether it is on or off.
  virtual void Rebalance(bool dry_run, Reply<std::vector<PlannedMove>> reply) = 0;
  virtual void SetBalancer(bool on, Done done) = 0;

  // Lets the unavailable tablets among the request's slots go on with what has survived. It answers
  // after a survey of the servers, within a few seconds.
  virtual void Recover(const RecoveryRequest& request, Reply<RecoveryPlan> reply) = 0;

  // Has every server save its state and exit. Follow it by ServerDisk::closed.
  virtual void ShutDown(bool force, Done done) = 0;
};

}  // namespace gimbal
