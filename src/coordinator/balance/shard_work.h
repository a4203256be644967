#pragma once

#include <optional>
#include <vector>

#include "coordinator/balance/levels.h"
#include "coordinator/balance/plan.h"
#include "coordinator/health/load.h"

namespace gimbal::coordination {

// Each willing shard's work against its share, which is in proportion to its speed; and what a
// change of members would do to that. In an idle cluster, to own a slot is the only work.
class ShardWork {
 public:
  // As it will be once the moves under way and the plan's steps have ended.
  explicit ShardWork(const Plan& plan);
  // As it is now. In an idle cluster, no shard has any.
  static ShardWork AtPresent(const Plan& plan);

  bool is_idle() const { return is_idle_; }
  const Levels& levels() const { return levels_; }
  // So far over its share that it cannot wait.
  bool IsOverloaded(NodeId shard) const;

  Work Of(SlotRange slots) const;

  // What a change of some slots' members does to one shard.
  struct Change {
    NodeId shard;
    double share = 0;
    double ratio = 0;
    // How much of each part of the slots' work it gains, or loses if that is negative.
    Work parts;

    double RatioAfter(const Work& work) const;
  };
  // Nothing if a server that is not willing would get more to do.
  std::optional<std::vector<Change>> ChangesOf(const Nodes& from, const Nodes& to) const;

  // Whether every shard would end up near its share, or no further from it than it is.
  bool Tolerates(SlotRange slots, const Nodes& from, const Nodes& to) const;
  // Whether only backups change, and handovers could then relieve any shard that gets too much.
  bool HandoversCouldMend(SlotRange slots, const Nodes& from, const Nodes& to) const;

 private:
  ShardWork(const Plan& plan, const WorkByShard* present);

  const Context* context_;
  bool is_idle_ = false;
  Levels levels_;
  // What the average shard would have to do if it owned nothing, and kept all its copies.
  double work_as_a_backup_ = 0;
};

}  // namespace gimbal::coordination
