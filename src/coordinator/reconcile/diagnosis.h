#pragma once

// Finds out what is wrong with a tablet's membership.

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/placement/context.h"

namespace gimbal::coordination {

// Why the tablet needs other members; empty if it does not, or if none could help.
std::string Diagnose(const Context& context, const Tablet& tablet);
// Whether the node, as owner, might find nobody to ask for an earlier epoch's log or for the older
// records.
bool IsCutOffFromThePast(const Context& context, const Tablet& tablet, NodeId node);
// Whether the tablet is a proposal that should have started by now.
bool IsOverdue(const Context& context, const Tablet& tablet);

// A live member that keeps a serving tablet from ever settling.
struct Straggler {
  enum class Cause {
    // The member may be complete, but its reports do not arrive.
    kUnheard,
    kOutOfMemory,
  };

  Tablet tablet;
  NodeId member;
  Cause cause;
};

class Stragglers {
 public:
  explicit Stragglers(const Context& context) : context_(context) {}

  // Returns at most one straggler for each tablet. Call it in every round, because it times how
  // long fillers lack memory.
  std::vector<Straggler> Find();

 private:
  std::optional<NodeId> FindUnheard(const Tablet& tablet) const;
  std::optional<NodeId> FindOutOfMemory(const Tablet& tablet);
  void WatchFillers();

  const Context& context_;
  // The fillers that say they lack memory, and when each is next to count as a straggler.
  std::map<std::pair<TabletRef, NodeId>, Instant> due_at_;
};

}  // namespace gimbal::coordination
