#pragma once

// When a rolling restart may go on. It looks only at the tablets of the servers that it has just
// restarted and of those that come next, since in a large cluster some other is always in repair.

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "coordinator/admin.h"

namespace gimbal {

// One server, or those of a zone.
class RestartTurn {
 public:
  explicit RestartTurn(std::set<std::string> servers) : servers_(std::move(servers)) {}

  // The tablet lacks a copy, and one of the servers has a seat in it or awaits one.
  bool IsIn(const TabletStatus& tablet) const {
    return !IsWhole(tablet) && (CountSeats(tablet) > 0 || IsAway(tablet));
  }
  // And a restart now would take another copy. A stand-in has none to take.
  bool MustWaitFor(const TabletStatus& tablet) const {
    return IsIn(tablet) && (CountSeats(tablet) > Count(tablet.stand_ins) || IsAway(tablet));
  }

  // After the restart: the servers have yet to get their seats back, or to catch up. They do not
  // wait for another member that is away.
  bool IsUnfinishedIn(const TabletStatus& tablet) const {
    const bool awaits_only_others = !tablet.stand_ins.empty() && !IsAway(tablet) &&
                                    Count(tablet.filling) == Count(tablet.stand_ins);
    return MustWaitFor(tablet) && !awaits_only_others;
  }

 private:
  static bool IsWhole(const TabletStatus& tablet) {
    return tablet.state == TabletState::kOk ||
           (tablet.state == TabletState::kMoving && tablet.started && tablet.copies_missing == 0);
  }
  // A stand-in that has been replaced is a donor too, for as long as its absentee is awaited.
  bool IsAway(const TabletStatus& tablet) const {
    return CountSeats(tablet) == 0 &&
           Count(tablet.stand_ins.empty() ? tablet.donors : tablet.absentees) > 0;
  }
  size_t CountSeats(const TabletStatus& tablet) const {
    return servers_.count(tablet.owner) + Count(tablet.backups);
  }
  size_t Count(const std::vector<std::string>& names) const {
    return std::ranges::count_if(names, [&](const auto& name) { return servers_.contains(name); });
  }

  std::set<std::string> servers_;
};

}  // namespace gimbal
