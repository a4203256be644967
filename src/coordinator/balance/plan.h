#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/admin.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/placement.h"
#include "coordinator/move/moves.h"

namespace gimbal::coordination {

// How many ranges or tablets the map has, against a new cluster's. Each one more costs more than
// the last, so that only an overload can take the map past its allowance.
struct Growth {
  double excess = 0;
  double allowance = 1;

  // By enough to be worth gathering.
  bool HasGrown() const { return excess > allowance / 3; }
  // In the units of step_search.cc.
  double CostOf(int added) const;
};

// One round of the balancer's steps, as they are being chosen. Its census shows the cluster as it
// would be after them. The draft must not change while it lives, other than by CarryOut().
class Plan {
 public:
  // Slots of a tablet at rest that no step has taken yet.
  struct Stock {
    const Tablet* tablet = nullptr;
    SlotRange slots;
    bool pinned = false;
    bool used_up = false;
  };

  enum class Pace {
    // What may start now.
    kLimited,
    // All that there is to do, to see where it would end.
    kUnlimited,
  };

  // What a copy is for, which decides what it must wait for.
  enum class Errand {
    // Evenness, zones, or a smaller map.
    kEvenness,
    // Taking work off an overloaded shard, however many copies its donors are giving.
    kRelief,
    // The same for memory that a repair needs, or for a third machine.
    kSafety,
  };

  Plan(const Context& context, const std::vector<SlotRange>& pinned, Pace pace);

  const Context& context() const { return context_; }
  const Placement& placement() const { return placement_; }
  const Census& census() const { return placement_.census(); }
  // In order of id.
  const std::vector<const ServerInfo*>& willing() const { return willing_; }
  // Of the willing servers.
  size_t shards() const { return shards_; }
  const std::vector<PlannedMove>& steps() const { return steps_; }
  const Growth& ranges() const { return ranges_; }
  const Growth& tablets() const { return tablets_; }
  // Once the moves under way and this plan's steps have ended.
  const Nodes& MembersAt(Slot slot) const;
  const Burden& BurdenOf(Slot slot);
  std::vector<Target> Deal(SlotRange slots, const Nodes& servers) {
    return placement_.Deal(slots, servers, MaySplit());
  }

  std::deque<Stock>& stocks() { return stocks_; }
  // Those that the server is a member of, and that are neither pinned nor used up.
  std::vector<Stock*> StocksOn(ServerId server);
  // Null if the slot is in none of those.
  Stock* FreeStockAt(Slot slot);

  // Searching is counted, in cuts that are judged, and a round ends when it has done too much.
  void Spend(size_t effort) { effort_ += effort; }
  // Leaves some for the next goal, however much was spent on servers that no step can help.
  void RenewSomeEffort();
  bool MayStep(bool for_a_drain = false) const;
  // Also false if the map has too many tablets.
  bool MaySplit() const { return MayStep() && HasRoomForATablet(); }
  bool HasRoomForATablet() const;
  // From now on the server is given nothing for the sake of evenness.
  void KeepFree(ServerId server) { kept_free_.insert(server); }
  bool MayTakeMore(ServerId server) const;
  // From now on the server takes part in no copy but a drain's.
  void LeaveToRepairs(ServerId server) { repairing_.insert(server); }
  // A copy was refused for that reason, so the plan is not all that there is to do.
  bool has_put_off_a_copy() const { return has_put_off_a_copy_; }
  // It is in a tablet that has lost a member for now, and may own that tablet only meanwhile.
  bool IsBesideAnAbsence(ServerId server) const { return beside_absences_.contains(server); }
  // Much of the map has lately lost its copy in some zone, and does not have it back yet.
  bool awaits_a_zone() const { return awaits_a_zone_; }

  // Whether a step may give these slots those members: the newcomers have the memory, and few
  // enough copies are under way.
  bool MayCopy(const Stock& stock, SlotRange slots, const Nodes& members, Errand errand);
  // Its two halves.
  bool HasMemoryFor(const Stock& stock, SlotRange slots, const Nodes& members) const;
  bool MayBeginACopy(const Stock& stock, const Nodes& members, Errand errand);

  // `slots` are at one end of the stock. The step chooses its way as an operator's move does.
  void Step(Stock& stock, SlotRange slots, const Nodes& members, std::string reason);
  // The same for neighbouring targets, in slot order, which count as one step.
  void Step(std::vector<Target> targets, const std::string& reason);

  void CarryOut(Moves& moves) const;

 private:
  void DiscountAbsences();
  void CountBorder(const Nodes& one, const Nodes& other, int sign);

  const Context& context_;
  const Pace pace_;
  Placement placement_;
  std::vector<const ServerInfo*> willing_;
  std::set<ServerId> kept_free_;
  std::set<ServerId> repairing_;
  std::set<ServerId> beside_absences_;
  bool has_put_off_a_copy_ = false;
  bool awaits_a_zone_ = false;
  std::deque<Stock> stocks_;
  std::map<ServerId, std::vector<Stock*>> stocks_by_server_;
  std::map<Slot, size_t> target_ending_at_;
  // By slot. Empty until one is asked for.
  std::vector<Burden> burdens_;
  size_t shards_ = 0;
  size_t tablets_max_ = 0;
  Growth ranges_;
  Growth tablets_;
  size_t copying_ = 0;
  size_t copying_to_balance_ = 0;
  size_t gentle_copies_max_ = 0;
  size_t steps_counted_ = 0;
  size_t effort_ = 0;

  std::vector<PlannedMove> steps_;
  // One for each step.
  std::vector<Target> targets_;
};

}  // namespace gimbal::coordination
