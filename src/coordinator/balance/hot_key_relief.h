#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "coordinator/balance/plan.h"
#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// A key that saturates one server would saturate any other, so it stays where it is. The server
// hands its other slots to their backups, which copies nothing. This goes by the latest latency
// reports, since the smoothed load takes seconds to show a key. See journal/hot-keys.md.
// A server that is slow for its traffic is relieved in the same way: see Paces::excesses().
class HotKeyRelief {
 public:
  explicit HotKeyRelief(const Context& context) : context_(context) {}

  // Returns whether some server is due for relief. It is cheap enough for every turn.
  bool Observe();
  void AddTo(Plan& plan);
  // Keeps the other goals from giving the slots back.
  void KeepFreeIn(Plan& plan) const;

 private:
  // What a server owns of hot keys.
  struct Heat {
    std::optional<Slot> hottest;
    // By slot, for the hottest and those that come near it.
    std::map<Slot, double> work;
    std::set<uint16_t> saturated_shards;
    // The hottest has only just become so.
    bool is_sudden = false;
    // The share of its work that it must give up even without them.
    double excess = 0;
  };
  class Shedding;

  std::map<ServerId, Heat> FindHeat() const;

  const Context& context_;
  Instant next_look_;
  std::map<ServerId, Heat> heat_;
  // These have only servers that are in `heat_`.
  std::map<ServerId, Instant> due_at_;
  std::map<ServerId, Instant> relieved_at_;
  // One that was slow for its traffic looks well once it is relieved.
  std::map<ServerId, Instant> slow_at_;
};

}  // namespace gimbal::coordination
