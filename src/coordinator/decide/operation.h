#pragma once

// An operation takes some tablets to other members, for one cause. Its record here says what it is
// for and what it has done so far. Which tablets it has, and how far each has come, is in the map:
// each names its operation until it has arrived, or until another operation takes it.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/admin.h"

namespace gimbal::coordination {

inline constexpr std::string_view kOperationNotePrefix = "operation/";

// Some slots of one tablet, with their members before and after a move. Owners come first.
struct Leg {
  SlotRange slots;
  Nodes from;
  Nodes to;
  Way way = Way::kOwnershipFirst;
  // With ownership first, backups that are to be replaced stay until the new members are complete.
  // They are then complete copies for clients to read from.
  bool keeps_backups = false;
  // If the move repeats an unfinished one: the members before that, to which a cancel goes back.
  Nodes origin;
  // It was cancelled on its way, so `to` are the members that it came from.
  bool turned_back = false;
  // The steps of an operation run side by side. The waves of one step follow each other.
  uint32_t step = 0;
  uint32_t wave = 0;
  GIMBAL_FIELDS(slots, from, to, way, keeps_backups, origin, turned_back, step, wave)

  bool Valid() const {
    return from.size() == kCopies && to.size() == kCopies && way != Way::kAuto &&
           way <= Way::kThroughBackups;
  }
  // Where a cancel sends it.
  const Nodes& Home() const { return turned_back ? to : origin.empty() ? from : origin; }
};

enum class Stage : uint8_t {
  // It has tablets, or expects some.
  kActive,
  // Its tablets have arrived, and their donors are giving the memory back.
  kReleasing,
  kEnded,
};

struct Operation {
  OperationId id{};
  Cause cause = Cause::kOperator;
  // The target of an operator's move, or the server that is drained.
  std::optional<ServerId> server;
  // Only of an operator's move.
  MoveRequest request;

  Stage stage = Stage::kActive;
  // Never kRunning once it has ended. One that is overtaken stays active while it has tablets.
  OperationState state = OperationState::kRunning;
  bool cancelled = false;
  // If it is paused: how many more waves it may begin.
  std::optional<uint32_t> waves_allowed;

  // In slot order. Only moves have any.
  std::vector<Leg> legs;
  // How many of each have been planned, which is also the number that the next one gets.
  uint32_t steps = 0;
  uint32_t waves = 0;
  // Those with memory to give back and, once it is releasing, the first map that lets them.
  Nodes donors;
  MapVersion settled_in = 0;

  // The rest is only shown: no decision reads it.
  std::string reason;
  std::string remark;
  Way way = Way::kOwnershipFirst;
  std::string why_this_way;
  uint32_t changes_of_way = 0;
  WallMs began_at = 0;
  // Of the epochs that are closed.
  FillCounts filled;
  Duration handover{};
  bool handed_over = false;
  std::optional<Duration> copy_time;
  std::optional<Duration> elapsed;
  MoveLatency p99;
  // What some of its slots are waiting for. It is worked out in each round, and is not stored.
  std::string obstacle;
  GIMBAL_FIELDS(id, cause, server, request, stage, state, cancelled, waves_allowed, legs, steps,
                waves, donors, settled_in, reason, remark, way, why_this_way, changes_of_way,
                began_at, filled, handover, handed_over, copy_time, elapsed, p99)

  bool Valid() const {
    return cause != Cause::kNone && cause <= Cause::kRecovery && stage <= Stage::kEnded &&
           state <= OperationState::kCancelled && way <= Way::kThroughBackups;
  }
  const Leg* LegAt(Slot slot) const;
  // It is an operator's move that goes on through faults: see move/goal.h.
  bool IsAGoal() const {
    return cause == Cause::kOperator && state == OperationState::kRunning && !cancelled && server;
  }
  // It is a later move of an operator to the same server, and so finishes what it takes from that.
  bool Repeats(const Operation& earlier) const {
    return cause == Cause::kOperator && earlier.cause == cause && id > earlier.id &&
           server == earlier.server && !cancelled && !earlier.cancelled;
  }
};

}  // namespace gimbal::coordination
