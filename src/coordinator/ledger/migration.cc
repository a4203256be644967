#include "coordinator/ledger/migration.h"

#include <utility>

#include "coordinator/ledger/log_members.h"

namespace gimbal::coordination {
namespace {

// The layouts of formats 2 to 4, which had no tags, read into today's fields. Never change them.
namespace untagged {

struct Server : ServerInfo {
  GIMBAL_FIXED_FIELDS(id, name, host, zone, port, shards, memory_budget, state, may_free_loaded)
};

struct Membership : gimbal::Membership {
  GIMBAL_FIXED_FIELDS(slots, epoch, members)
};

// A recovery that was under way is left out, so it must be run again.
struct Tablet : gimbal::Tablet {
  std::vector<untagged::Membership> earlier;
  bool accept_loss = false;
  GIMBAL_FIXED_FIELDS(slots, epoch, members, started, earlier, settled, filling, donors, absentees,
                      operation, next_members, rate_max, accept_loss)
};

struct SkippedVersions : gimbal::SkippedVersions {
  GIMBAL_FIXED_FIELDS(after, before)
};

struct Piece {
  SlotRange slots;
  Epoch epoch{};
  uint32_t fillers = 0;
  GIMBAL_FIXED_FIELDS(slots, epoch, fillers)
};

struct Leg : coordination::Leg {
  GIMBAL_FIXED_FIELDS(slots, from, to)
};

bool Take(std::string_view& stored, auto&... fields) { return (Decode(stored, fields) && ...); }

// Formats 3 and 4 each appended some fields, so a value may end before those.
bool TakeLater(std::string_view& stored, auto&... fields) {
  return stored.empty() || Take(stored, fields...);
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

std::optional<std::string> ReadUntaggedMove(std::string_view stored) {
  using untagged::Take, untagged::TakeLater;
  format6::Move move;
  auto& [id, request, state, why, handed_over, filled, bytes_total, handover, elapsed] =
      move.status;
  format6::Course& course = move.course;
  std::vector<untagged::Leg> legs;
  // These are no longer used.
  std::vector<untagged::Piece> pieces;
  MapVersion settled_in = 0;
  bool forced = false;
  Duration reference{};
  if (!Take(stored, id, request.slots, request.to, request.new_backups, request.way,
            request.rate_max, state, why, handed_over, filled.bytes, filled.records,
            filled.priority_pulls, filled.priority_keys, bytes_total, handover, elapsed,
            move.target, move.began_at, pieces, move.donors, settled_in) ||
      !TakeLater(stored, legs, course.way, course.why, forced, course.keeps_backups,
                 course.cancelled, course.earlier_ways, reference, reference, course.p99.before,
                 course.p99.during, course.p99.after) ||
      !TakeLater(stored, move.copy_time) || !TakeLater(stored, move.origins)) {
    return std::nullopt;
  }
  course.legs.assign(legs.begin(), legs.end());
  // Format 2 stored no course.
  if (course.why.empty() && request.way == Way::kCopyFirst) course.way = Way::kCopyFirst;
  // None of these formats had a state for it.
  if (course.cancelled && state == OperationState::kOvertaken) state = OperationState::kCancelled;
  return ToStored(move);
}

}  // namespace

std::optional<Head> ReadHead(std::string_view stored) {
  if (IsTagged(stored)) return FromStored<Head>(stored);
  uint32_t format = 0;
  Head head;
  const bool is_whole = untagged::Take(stored, format, head.term, head.beat, head.holder, head.name,
                                       head.address, head.map_version, head.reach, head.resigned);
  return is_whole ? std::optional(head) : std::nullopt;
}

std::optional<MapUpdate> ReadMapUpdate(std::string_view stored) {
  if (IsTagged(stored)) {
    std::optional<MapUpdate> update = FromStoredUpdate(stored);
    if (update) format6::AddCauses(*update);
    return update;
  }
  MapUpdate update;
  std::vector<untagged::Server> servers;
  std::vector<untagged::Tablet> tablets;
  std::vector<untagged::SkippedVersions> skipped;
  if (!untagged::Take(stored, update.cluster, update.from, update.to, servers,
                      update.servers_removed, tablets, update.balancer_on) ||
      !untagged::TakeLater(stored, skipped) ||
      !untagged::TakeLater(stored, update.former_cluster)) {
    return std::nullopt;
  }
  for (auto& tablet : tablets) tablet.history.assign(tablet.earlier.begin(), tablet.earlier.end());
  update.servers.assign(servers.begin(), servers.end());
  update.tablets.assign(tablets.begin(), tablets.end());
  update.skipped.assign(skipped.begin(), skipped.end());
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
  if (!Decode(stored, servers)) return std::nullopt;
  return ToStored(servers);
}

}  // namespace gimbal::coordination
