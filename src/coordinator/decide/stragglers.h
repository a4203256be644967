#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "coordinator/decide/context.h"
#include "coordinator/decide/placement.h"

namespace gimbal::coordination {

// A live member of a tablet that serves, which keeps it from settling.
struct Straggler {
  enum class Cause {
    // It may be complete, but cannot say so.
    kUnheard,
    kOutOfMemory,
    kGetsNoData,
    kSlow,
  };

  Tablet tablet;
  NodeId member;
  Cause cause;
};

// To follow the member's name.
const char* Describe(Straggler::Cause cause);
// For the successor of a slow filler. Speed is worth neither a zone nor the room to serve.
bool IsAsWellPlaced(const Context& context, const Placement& placement, const Tablet& old,
                    const Tablet& next);

class Stragglers {
 public:
  explicit Stragglers(const Context& context) : context_(context) {}

  // At most one for each tablet. Call it in every round: it times how long fillers lack memory.
  std::vector<Straggler> Find();

 private:
  std::optional<NodeId> FindUnheard(const Tablet& tablet) const;
  std::optional<NodeId> FindOutOfMemory(const Tablet& tablet);
  std::optional<NodeId> FindWithoutData(const Tablet& tablet) const;
  std::optional<NodeId> FindSlow(const Tablet& tablet) const;
  void WatchFillers();

  const Context& context_;
  // The fillers that say they lack memory, and when each is next to count as a straggler.
  std::map<std::pair<TabletRef, NodeId>, Instant> due_at_;
  // The servers that are filling for repairs, and how many they were when the last one joined them.
  std::set<ServerId> repairers_;
  size_t repairers_at_first_ = 0;
};

}  // namespace gimbal::coordination
