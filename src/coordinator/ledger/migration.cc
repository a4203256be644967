#include "coordinator/ledger/migration.h"

#include <utility>

#include "coordinator/ledger/log_members.h"

namespace gimbal::coordination {
namespace {

// The layouts of formats 2 to 4, which had no tags. Never change them.
namespace untagged {

struct Head {
  uint32_t format = 0;
  uint64_t term = 0;
  uint64_t beat = 0;
  uint64_t holder = 0;
  std::string name;
  std::string address;
  MapVersion map_version = 0;
  uint64_t reach = 0;
  bool resigned = false;
  GIMBAL_FIXED_FIELDS(format, term, beat, holder, name, address, map_version, reach, resigned)
};

struct Server {
  ServerId id{};
  std::string name;
  std::string host;
  std::string zone;
  uint16_t port = 0;
  uint16_t shards = 0;
  uint64_t memory_budget = 0;
  ServerState state{};
  bool may_free_loaded = false;
  GIMBAL_FIXED_FIELDS(id, name, host, zone, port, shards, memory_budget, state, may_free_loaded)
};

struct Membership {
  SlotRange slots;
  Epoch epoch{};
  Nodes members;
  GIMBAL_FIXED_FIELDS(slots, epoch, members)
};

struct Tablet {
  SlotRange slots;
  Epoch epoch{};
  Nodes members;
  bool started = false;
  std::vector<Membership> history;
  Epoch settled{};
  Nodes filling;
  Nodes donors;
  Nodes absentees;
  OperationId move{};
  Nodes next_members;
  uint64_t rate_max = 0;
  bool accept_loss = false;
  GIMBAL_FIXED_FIELDS(slots, epoch, members, started, history, settled, filling, donors, absentees,
                      move, next_members, rate_max, accept_loss)
};

struct MapUpdate {
  uint64_t cluster = 0;
  MapVersion from = 0;
  MapVersion to = 0;
  std::vector<Server> servers;
  std::vector<ServerId> servers_removed;
  std::vector<Tablet> tablets;
  bool balancer_on = false;
  GIMBAL_FIXED_FIELDS(cluster, from, to, servers, servers_removed, tablets, balancer_on)
};

struct SkippedVersions {
  MapVersion after = 0;
  MapVersion before = 0;
  GIMBAL_FIXED_FIELDS(after, before)
};

struct MoveRequest {
  SlotRange slots;
  std::string to;
  bool new_backups = false;
  Way way{};
  uint64_t rate_max = 0;
  GIMBAL_FIXED_FIELDS(slots, to, new_backups, way, rate_max)
};

struct Piece {
  SlotRange slots;
  Epoch epoch{};
  uint32_t fillers = 0;
  GIMBAL_FIXED_FIELDS(slots, epoch, fillers)
};

struct Move {
  OperationId id{};
  MoveRequest request;
  OperationState state{};
  std::string why;
  bool handed_over = false;
  uint64_t bytes = 0;
  uint64_t records = 0;
  uint64_t priority_pulls = 0;
  uint64_t priority_keys = 0;
  uint64_t bytes_total = 0;
  Duration handover{};
  Duration elapsed{};
  ServerId target{};
  WallMs began_at = 0;
  std::vector<Piece> pieces;
  Nodes donors;
  MapVersion settled_in = 0;
  GIMBAL_FIXED_FIELDS(id, request, state, why, handed_over, bytes, records, priority_pulls,
                      priority_keys, bytes_total, handover, elapsed, target, began_at, pieces,
                      donors, settled_in)
};

struct Leg {
  SlotRange slots;
  Nodes from;
  Nodes to;
  GIMBAL_FIXED_FIELDS(slots, from, to)
};

struct Course {
  std::vector<Leg> legs;
  Way way = Way::kOwnershipFirst;
  std::string why;
  bool forced = false;
  bool keeps_backups = false;
  bool cancelled = false;
  std::vector<Way> earlier_ways;
  Duration reference{};
  Duration network{};
  Duration p99_before{};
  Duration p99_during{};
  Duration p99_after{};
  GIMBAL_FIXED_FIELDS(legs, way, why, forced, keeps_backups, cancelled, earlier_ways, reference,
                      network, p99_before, p99_during, p99_after)
};

// Formats 3 and 4 each appended some fields, so a value may end before any of the later ones.
template <typename First, typename... Later>
bool Read(std::string_view stored, First& first, Later&... later) {
  return Decode(stored, first) && ((stored.empty() || Decode(stored, later)) && ...);
}

}  // namespace untagged

// A move's note in format 6. Never change these either.
namespace format6 {

struct Status {
  OperationId id{};
  MoveRequest request;
  OperationState state{};
  std::string why;
  bool handed_over = false;
  FillCounts filled;
  uint64_t bytes_total = 0;
  Duration handover{};
  Duration elapsed{};
  GIMBAL_FIELDS(id, request, state, why, handed_over, filled, bytes_total, handover, elapsed)
};

struct Course {
  // They have only `slots`, `from` and `to`.
  std::vector<Leg> legs;
  Way way = Way::kOwnershipFirst;
  std::string why;
  bool keeps_backups = false;
  bool cancelled = false;
  std::vector<Way> earlier_ways;
  MoveLatency p99;
  GIMBAL_FIELDS(legs, way, why, kRetired, keeps_backups, cancelled, earlier_ways, kRetired,
                kRetired, p99)
};

struct Move {
  Status status;
  ServerId target{};
  WallMs began_at = 0;
  Nodes donors;
  Course course;
  Duration copy_time{};
  std::vector<Nodes> origins;
  GIMBAL_FIELDS(status, target, began_at, kRetired, donors, kRetired, course, copy_time, origins)
};

// Tablets had no cause. The balancer's steps all had one id, and a repair had none.
void AddCauses(MapUpdate& update) {
  constexpr OperationId kOfTheBalancer{1};
  for (Tablet& tablet : update.tablets) {
    if (tablet.cause != Cause::kNone) continue;
    if (tablet.operation != OperationId{}) {
      tablet.cause = tablet.operation == kOfTheBalancer ? Cause::kBalancer : Cause::kOperator;
    } else if (std::exchange(tablet.rate_max, 0) != 0) {
      tablet.awaits_absentee = true;
    }
  }
}

}  // namespace format6

ServerInfo Translate(const untagged::Server& old) {
  return {.id = old.id,
          .name = old.name,
          .host = old.host,
          .zone = old.zone,
          .port = old.port,
          .shards = old.shards,
          .memory_budget = old.memory_budget,
          .state = old.state,
          .may_free_loaded = old.may_free_loaded};
}

// A recovery that was under way is left out, so it must be run again.
Tablet Translate(const untagged::Tablet& old) {
  Tablet tablet{.slots = old.slots,
                .epoch = old.epoch,
                .members = old.members,
                .started = old.started,
                .settled = old.settled,
                .filling = old.filling,
                .donors = old.donors,
                .absentees = old.absentees,
                .operation = old.move,
                .next_members = old.next_members,
                .rate_max = old.rate_max};
  for (const auto& [slots, epoch, members] : old.history) {
    tablet.history.push_back({slots, epoch, members});
  }
  return tablet;
}

format6::Course Translate(const untagged::Course& old) {
  format6::Course course{.way = old.way,
                         .why = old.why,
                         .keeps_backups = old.keeps_backups,
                         .cancelled = old.cancelled,
                         .earlier_ways = old.earlier_ways,
                         .p99 = {old.p99_before, old.p99_during, old.p99_after}};
  for (const auto& [slots, from, to] : old.legs) course.legs.push_back({slots, from, to});
  return course;
}

format6::Move Translate(const untagged::Move& old) {
  const auto& [slots, to, new_backups, way, rate_max] = old.request;
  return {.status = {.id = old.id,
                     .request = {slots, to, new_backups, way, rate_max},
                     .state = old.state,
                     .why = old.why,
                     .handed_over = old.handed_over,
                     .filled = {old.bytes, old.records, old.priority_pulls, old.priority_keys},
                     .bytes_total = old.bytes_total,
                     .handover = old.handover,
                     .elapsed = old.elapsed},
          .target = old.target,
          .began_at = old.began_at,
          .donors = old.donors};
}

std::optional<std::string> ReadUntaggedMove(std::string_view stored) {
  untagged::Move move;
  untagged::Course course;
  Duration copy_time{};
  std::vector<Nodes> origins;
  if (!untagged::Read(stored, move, course, copy_time, origins)) return std::nullopt;

  format6::Move record = Translate(move);
  record.course = Translate(course);
  record.copy_time = copy_time;
  record.origins = std::move(origins);
  // Format 2 stored no course.
  if (course.why.empty() && move.request.way == Way::kCopyFirst) {
    record.course.way = Way::kCopyFirst;
  }
  // None of these formats had a state for it.
  if (course.cancelled && move.state == OperationState::kOvertaken) {
    record.status.state = OperationState::kCancelled;
  }
  return ToStored(record);
}

}  // namespace

std::optional<Head> ReadHead(std::string_view stored) {
  if (IsTagged(stored)) return FromStored<Head>(stored);
  untagged::Head old;
  if (!untagged::Read(stored, old)) return std::nullopt;
  return Head{old.term,    old.beat,        old.holder, old.name,
              old.address, old.map_version, old.reach,  old.resigned};
}

std::optional<MapUpdate> ReadMapUpdate(std::string_view stored) {
  if (IsTagged(stored)) {
    std::optional<MapUpdate> update = FromStoredUpdate(stored);
    if (update) format6::AddCauses(*update);
    return update;
  }
  untagged::MapUpdate old;
  std::vector<untagged::SkippedVersions> skipped;
  uint64_t former_cluster = 0;
  if (!untagged::Read(stored, old, skipped, former_cluster)) return std::nullopt;

  MapUpdate update{.cluster = old.cluster,
                   .from = old.from,
                   .to = old.to,
                   .servers_removed = old.servers_removed,
                   .balancer_on = old.balancer_on,
                   .former_cluster = former_cluster};
  for (const untagged::Server& server : old.servers) update.servers.push_back(Translate(server));
  for (const untagged::Tablet& tablet : old.tablets) update.tablets.push_back(Translate(tablet));
  for (const auto& [after, before] : skipped) update.skipped.push_back({after, before});
  // That applies the checks of today's types.
  return ReadMapUpdate(ToStored(update));
}

std::optional<Operation> ReadMoveNote(std::string_view stored) {
  const std::optional<format6::Move> old = FromStored<format6::Move>(stored);
  if (!old) return std::nullopt;
  const bool runs = old->status.state == OperationState::kRunning;
  Operation move{.id = old->status.id,
                 .server = old->target,
                 .request = old->status.request,
                 .stage = runs ? Stage::kActive : Stage::kEnded,
                 .state = old->status.state,
                 .cancelled = old->course.cancelled,
                 .legs = old->course.legs,
                 .steps = 1,
                 .waves = 1,
                 .donors = old->donors,
                 .reason = "an operator asked",
                 .remark = old->status.why,
                 .way = old->course.way,
                 .why_this_way = old->course.why,
                 .changes_of_way = static_cast<uint32_t>(old->course.earlier_ways.size()),
                 .began_at = old->began_at,
                 .filled = old->status.filled,
                 .handover = old->status.handover,
                 .handed_over = old->status.handed_over,
                 .p99 = old->course.p99};
  if (old->copy_time != Duration{}) move.copy_time = old->copy_time;
  if (!runs) move.elapsed = old->status.elapsed;
  for (size_t i = 0; i < move.legs.size(); ++i) {
    Leg& leg = move.legs[i];
    leg.way = move.way;
    leg.keeps_backups = old->course.keeps_backups;
    leg.turned_back = move.cancelled;
    if (old->origins.size() == move.legs.size()) leg.origin = old->origins[i];
  }
  return FromStored<Operation>(ToStored(move));
}

std::optional<std::string> ReadNote(std::string_view name, std::string_view stored) {
  if (IsTagged(stored)) return std::string(stored);
  if (name.starts_with(kMoveNotePrefix)) return ReadUntaggedMove(stored);
  // Every other note was a list of servers.
  std::vector<ServerId> servers;
  if (!untagged::Read(stored, servers)) return std::nullopt;
  return ToStored(servers);
}

}  // namespace gimbal::coordination
