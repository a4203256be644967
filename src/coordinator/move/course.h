#pragma once

// The three ways of a move as one state machine, whose state is the map and a Leg.
//
// - The final members are in the log from the first epoch to the last, so no change of way discards
//   what they have copied. A way only says who owns meanwhile, and which earlier members stay.
// - Every change is an ordinary proposal, so it is as safe as any other change of members.
// - A tablet's `next_members` are the final ones, so settling ends the move even without a Leg.

#include <map>
#include <vector>

#include "coordinator/decide/context.h"
#include "coordinator/decide/operation.h"

namespace gimbal::coordination {

// Shares slots out among shards so as to even their loads, and remembers what it has given them.
// A load is the share of its time that a shard spends on requests.
class LoadSharing {
 public:
  struct Share {
    SlotRange slots;
    NodeId owner;
  };

  explicit LoadSharing(const Context& context) : context_(context) {}

  // `slots` are some of `tablet`'s. Gives one share or two, in slot order.
  std::vector<Share> Give(const Tablet& tablet, SlotRange slots, Nodes candidates);

 private:
  double& LoadOf(NodeId shard);
  // The load that those slots have lately put on the shards that served them.
  double CostOf(const Tablet& tablet, SlotRange slots) const;

  const Context& context_;
  std::map<NodeId, double> loads_;
};

// Gathers the first epochs of legs, which may be cut from the same tablets.
class Departures {
 public:
  explicit Departures(const Context& context) : context_(context), sharing_(context) {}

  // With Turn::kNow the leg sets out on its way. Otherwise it is only split off, and queued.
  void Add(const Operation& operation, const Leg& leg, Turn turn);
  // All of those, and proposals that carry the rest of their tablets on.
  std::vector<Tablet> Proposals() const;

 private:
  const Context& context_;
  LoadSharing sharing_;
  // By the first slot of the tablet that they are cut from.
  std::map<Slot, std::vector<Tablet>> pieces_;
};

// Whether a tablet of a cancelled move has yet to be turned round, or may not go home yet. If so,
// it must not settle.
bool WaitsToGoBack(const Context& context, const Leg& leg, const Tablet& tablet);

// What must replace a tablet of that leg for it to be on the leg's way. Empty if nothing must, or
// if the tablet cannot be changed now.
std::vector<Tablet> Steer(const Context& context, const Leg& leg, const Tablet& tablet,
                          LoadSharing& sharing);

// Tablet::bytes_expected for some of its slots. A new coordinator goes by the map until their owner
// has reported.
uint64_t BytesExpected(const Context& context, const Tablet& tablet, SlotRange slots);

}  // namespace gimbal::coordination
