#include "node/server/vigil.h"

#include <sys/resource.h>

#include <utility>

namespace gimbal {
namespace {

// Spans the gaps between a filler's probes.
constexpr Duration kLinger = 3ms;

// The kernel's own threads take the core now and then; a rival does so in every time slice.
constexpr Duration kCheckInterval = 20ms;
constexpr int64_t kPreemptionsMax = 2;
constexpr Duration kRest = 250ms;

int64_t CountPreemptions() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

}  // namespace

bool Vigil::StaysAwake(const Clock& clock) {
  if (!has_spare_core_ || (!pulled_ && !awake_)) return false;
  const Instant now = clock.Now();
  if (std::exchange(pulled_, false)) awake_until_ = now + kLinger;
  const bool was_awake = std::exchange(awake_, now < awake_until_ && now >= resting_until_);
  if (!awake_ || (was_awake && now < next_check_)) return awake_;

  next_check_ = now + kCheckInterval;
  const int64_t before = std::exchange(preemptions_, CountPreemptions());
  if (was_awake && preemptions_ - before > kPreemptionsMax) resting_until_ = now + kRest;
  return true;
}

}  // namespace gimbal
