#pragma once

// Turns the shards' reports into the inputs of way_choice.h: once as a move begins, and then
// several times a second until it ends.

#include <cstdint>
#include <optional>
#include <vector>

#include "coordinator/decide/context.h"
#include "coordinator/decide/course.h"
#include "coordinator/decide/way_choice.h"

namespace gimbal::coordination {

// The course of a move that has not begun. It takes `wanted`, unless that is Way::kAuto.
Course PlanCourse(const Context& context, std::vector<Leg> legs, Way wanted, uint64_t rate_max);

// Measures a move's latency, and corrects its way. None of this is recorded, so a new coordinator
// starts to measure afresh, against the reference in the Course.
class WayReview {
 public:
  // Updates `course.p99.during`. True if it has changed the course's way too.
  bool ReviewDuring(const Context& context, MoveId id, Course& course);
  // The same for `course.p99.after`, once the move has settled. False while there is reason to wait
  // for a first figure.
  bool ReviewAfter(const Context& context, Course& course);
  // Whether ReviewAfter() has all that it will use.
  bool HasEnded(Instant now) const;

 private:
  // The requests that were reported since the last call.
  Sample TakeSample(const Context& context, const Course& course);
  std::optional<WayChoice> Judge(const Context& context, MoveId id, const Course& course);

  std::optional<Instant> sampled_at_;
  std::optional<Instant> settled_at_;
  LatencyCounts during_;
  LatencyCounts after_;
  // The requests that are yet to be judged.
  Sample window_;
  LatencyCounts reads_on_this_way_;
  // For a change of way, from the latest windows.
  int evidence_ = 0;
};

}  // namespace gimbal::coordination
