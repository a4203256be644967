#include "store/paging/page_size.h"

#include <sys/prctl.h>

#include <algorithm>
#include <ctime>
#include <utility>

#include "base/time.h"

namespace gimbal {
namespace {

constexpr auto kSlowStep = 1500us;
// A machine's memory is often a mix of pages that its host has supplied and others.
constexpr int kQuickStepsToTrust = 128;
constexpr int kSlowSmallStepsMax = 8;
constexpr int kStepsBeforeRetryingSmall = 512;

// Not the wall's, since the pager is preempted all the time.
Duration TimeOfThisThread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return FromTimespec(time);
}

}  // namespace

PageSize::PageSize() : always_small_(prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) != 0) {}

bool PageSize::Fault(Need need, absl::FunctionRef<bool()> step) {
  const bool small_may_help =
      need == Need::kShortFaults || (need == Need::kSpeed && huge_steps_due_ == 0);
  SetSmall(small_may_help && quick_steps_wanted_ > 0);
  const Duration before = TimeOfThisThread();
  if (!step()) return false;
  const bool slow = TimeOfThisThread() - before > kSlowStep;
  if (small_) {
    slow_small_steps_ = std::clamp(slow_small_steps_ + (slow ? 1 : -1), 0, kSlowSmallStepsMax);
    if (slow_small_steps_ == kSlowSmallStepsMax) huge_steps_due_ = kStepsBeforeRetryingSmall;
    return true;
  }
  huge_steps_due_ = std::max(huge_steps_due_ - 1, 0);
  quick_steps_wanted_ = slow ? kQuickStepsToTrust : std::max(quick_steps_wanted_ - 1, 0);
  return true;
}

// For the whole process, so that it covers the faults that shards take themselves. Pages that are
// already there stay as they are.
void PageSize::SetSmall(bool small) {
  if (always_small_) return;
  if (std::exchange(small_, small) != small) prctl(PR_SET_THP_DISABLE, small ? 1 : 0, 0, 0, 0);
}

}  // namespace gimbal
