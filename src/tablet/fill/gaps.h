#pragma once

#include "tablet/fill/fill.h"
#include "tablet/fill/survey.h"

namespace gimbal {

// What the decider of a recovery does where no source continues a slot's chain of copies. See
// "After a loss" in docs/protocol.md. It has no state of its own, and puts the slot's next task
// back in the fill.
class Gaps {
 public:
  Gaps(Context& context, SlotTable& slots, Fills& fills)
      : context_(context), slots_(slots), fills_(fills) {}

  // Every source has refused the task.
  void OnGap(Fill& fill, const Tablet& lineage, const SlotTask& task);
  // A source has every write from `since` to where the survey had reached.
  void OnSurveyed(Fill& fill, Slot slot, Survey survey, Version since);

  // A backup that leaves a tablet may not know the commit point at which the new copies begin. On
  // its disk that would look like a gap, so it is told in the first moments of a fill.
  void TellDonorsWhereCopiesBegin(const Fill& fill, Instant now);

 private:
  void SkipTo(Fill& fill, Slot slot, Version since);

  Context& context_;
  SlotTable& slots_;
  Fills& fills_;
};

}  // namespace gimbal
