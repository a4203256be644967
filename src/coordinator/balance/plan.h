#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "coordinator/admin.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/course.h"
#include "coordinator/decide/moves.h"
#include "coordinator/decide/placement.h"

namespace gimbal::coordination {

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

  Plan(const Context& context, const std::vector<SlotRange>& pinned, Pace pace);

  const Context& context() const { return context_; }
  const Placement& placement() const { return placement_; }
  const Census& census() const { return placement_.census(); }
  // In order of id.
  const std::vector<const ServerInfo*>& willing() const { return willing_; }
  const std::vector<PlannedMove>& steps() const { return steps_; }

  std::deque<Stock>& stocks() { return stocks_; }
  // Those that the server is a member of, and that are neither pinned nor used up.
  std::vector<Stock*> StocksOn(ServerId server);

  bool MayStep() const;
  // Also false if the map has too many tablets.
  bool MaySplit() const;
  // Whether a step may give these slots those members. False if a newcomer would not have the
  // memory.
  bool MayCopy(const Stock& stock, SlotRange slots, const Nodes& members, bool urgent) const;
  // The same without the memory: whether few enough copies are under way.
  bool MayBeginACopy(const Stock& stock, const Nodes& members, bool urgent) const;

  // `slots` are at one end of the stock. The step chooses its way as an operator's move does.
  void Step(Stock& stock, SlotRange slots, const Nodes& members, std::string reason);

  void CarryOut(Moves& moves) const;

 private:
  const Context& context_;
  const Pace pace_;
  Placement placement_;
  std::vector<const ServerInfo*> willing_;
  std::deque<Stock> stocks_;
  std::map<ServerId, std::vector<Stock*>> stocks_by_server_;
  size_t copying_ = 0;

  std::vector<PlannedMove> steps_;
  // One for each step.
  std::vector<Course> courses_;
  Departures departures_;
};

}  // namespace gimbal::coordination
