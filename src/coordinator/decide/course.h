#pragma once

// The three ways of a move as one state machine, whose state is the map and a Course.
//
// - The final members are in the log from the first epoch to the last, so no change of way discards
//   what they have copied. A way only says who owns meanwhile, and which earlier members stay.
// - Every change is an ordinary proposal, so it is as safe as any other change of members.
// - A tablet's `next_members` are the final ones, so settling ends the move even without a Course.
// - A cancelled move is a move back: each leg's `from` and `to` are exchanged.

#include <map>
#include <string>
#include <vector>

#include "coordinator/admin.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/way_choice.h"

namespace gimbal::coordination {

// Some slots of one tablet, with their members before and after the move. Owners come first.
struct Leg {
  SlotRange slots;
  Nodes from;
  Nodes to;
  GIMBAL_FIELDS(slots, from, to)

  bool Valid() const { return from.size() == kCopies && to.size() == kCopies; }
};

struct Course {
  // In slot order.
  std::vector<Leg> legs;
  Way way = Way::kOwnershipFirst;
  std::string why;
  // An operator has chosen the way, so it is not corrected.
  bool forced = false;
  // With ownership first, backups that are to be replaced stay until the new members are complete.
  // They are then complete copies for clients to read from, and for the move to fall back on.
  bool keeps_backups = false;
  bool cancelled = false;
  // The ways that it has left, oldest first.
  std::vector<Way> earlier_ways;
  // Both as in way_choice.h, at the start.
  Duration reference{};
  Duration network{};
  MoveLatency p99;
  GIMBAL_FIELDS(legs, way, why, forced, keeps_backups, cancelled, earlier_ways, reference, network,
                p99)

  bool Valid() const { return way != Way::kAuto && way <= Way::kThroughBackups; }
  void TurnTo(Way next, std::string reason);
  void Cancel();
};

// Shares slots out among shards so as to even their loads, and remembers what it has given them.
class LoadSharing {
 public:
  struct Share {
    SlotRange slots;
    NodeId owner;
  };

  // Other moves add to a shard's load before its reports show it. Either those count that it owns
  // already, or also those that it will own at their end.
  enum class Horizon { kNow, kEndOfMoves };

  explicit LoadSharing(const Context& context, Horizon horizon = Horizon::kNow)
      : context_(context), horizon_(horizon) {}

  // `slots` are some of `tablet`'s. Gives one share or two, in slot order.
  std::vector<Share> Give(const Tablet& tablet, SlotRange slots, Nodes candidates);
  Demand& DemandOf(NodeId shard);
  // Of the busiest shard that has been given anything.
  Demand highest() const { return highest_; }

 private:
  // The load that those slots have lately put on the shards that served them.
  double CostOf(const Tablet& tablet, SlotRange slots) const;
  void Charge(NodeId shard, double cost);

  const Context& context_;
  const Horizon horizon_;
  std::map<NodeId, Demand> demands_;
  Demand highest_;
};

// The leg's backups that could own its slots now: they are in `tablet`'s log, and complete.
Nodes CompleteBackups(const Tablet& tablet, const Leg& leg);

// Gathers the first epochs of one or more moves, which may be cut from the same tablets.
class Departures {
 public:
  explicit Departures(const Context& context) : context_(context), sharing_(context) {}

  // Returns the proposals that put the leg on the course's way.
  std::vector<Tablet> Add(const Course& course, const Leg& leg, MoveId id);
  // All of those, and proposals that carry the rest of their tablets on.
  std::vector<Tablet> Proposals() const;

 private:
  const Context& context_;
  LoadSharing sharing_;
  // By the first slot of the tablet that they are cut from.
  std::map<Slot, std::vector<Tablet>> pieces_;
};

// What must replace a tablet of that leg for it to be on the course's way. Empty if nothing must,
// or if the tablet cannot be changed now.
std::vector<Tablet> Steer(const Context& context, const Course& course, const Leg& leg,
                          const Tablet& tablet, LoadSharing& sharing);

}  // namespace gimbal::coordination
