#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// A live member of a tablet that serves, which keeps it from ever settling.
struct Straggler {
  enum class Cause {
    // It may be complete, but cannot say so.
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

  // At most one for each tablet. Call it in every round: it watches for progress.
  std::vector<Straggler> Find();

 private:
  struct Progress {
    uint32_t slots_incomplete = 0;
    Instant at;
  };
  using Watched = std::map<std::pair<TabletRef, NodeId>, Progress>;

  std::optional<NodeId> FindUnheard(const Tablet& tablet) const;
  bool IsOutOfMemory(const Tablet& tablet, NodeId member, const Watched& before);

  const Context& context_;
  // Fillers that are short of memory.
  Watched watched_;
};

}  // namespace gimbal::coordination
