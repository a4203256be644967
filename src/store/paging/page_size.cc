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

// Not the wall's, since the pager is preempted all the time.
Duration TimeOfThisThread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return FromTimespec(time);
}

}  // namespace

PageSize::PageSize() : always_small_(prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) != 0) {}

bool PageSize::Fault(bool shards_would_wait, absl::FunctionRef<bool()> step) {
  SetSmall(shards_would_wait && quick_steps_wanted_ > 0);
  const Duration before = TimeOfThisThread();
  if (!step()) return false;
  if (small_) return true;
  const bool slow = TimeOfThisThread() - before > kSlowStep;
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
