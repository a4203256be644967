#include "coordinator/watch/patience.h"

#include <algorithm>

#include "base/marks.h"
#include "coordinator/watch/reports.h"

namespace gimbal::coordination {
namespace {

// Most of the way to a failover.
constexpr Duration kSilenceMin = 150ms;
// A longer one was an outage, and waiting for it would have gained nothing.
constexpr Duration kSilenceMax = kUnheard + kGraceInDoubt;
constexpr Duration kDoubtLasts = 10min;

}  // namespace

void Patience::NoteSilence(Duration silence) {
  if (silence < kSilenceMin || silence > kSilenceMax) return;
  Mark("coordinator.doubts_the_network");
  doubts_until_ = clock_.Now() + kDoubtLasts;
  // The event is repeated only for one that is clearly longer.
  if (silence < longest_ + kReportInterval) return;
  longest_ = silence;
  events_.Add("network",
              "the network was silent for {} ms, so silence is now given {} ms longer to end",
              silence / 1ms, Grace() / 1ms);
}

void Patience::Review() {
  if (!doubts_until_ || clock_.Now() < *doubts_until_) return;
  doubts_until_.reset();
  longest_ = {};
  events_.Add("network", "the network has been steady for {} minutes", kDoubtLasts / 1min);
}

Duration Patience::Grace(bool in_doubt) const {
  return in_doubt || doubts_until_ ? std::max(grace_min_, kGraceInDoubt) : grace_min_;
}

}  // namespace gimbal::coordination
