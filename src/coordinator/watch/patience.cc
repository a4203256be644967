#include "coordinator/watch/patience.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/marks.h"
#include "coordinator/watch/reports.h"

namespace gimbal::coordination {
namespace {

// Most of the way to a failover.
constexpr Duration kSilenceMin = 150ms;
// A longer one was an outage, and waiting for it would have gained nothing.
constexpr Duration kSilenceMax = kUnheard + kLongGrace;
constexpr Duration kDoubtLasts = 10min;

// A link is found silent 100 ms later than a server is.
constexpr Duration kLinkGraceInDoubt = kGraceInDoubt - 100ms;
// No crash is found by its links, so this takes nothing from the 2 s.
constexpr Duration kLinkGraceAmongMany = 700ms;
constexpr ptrdiff_t kFewServersMax = 16;

// Congestion is many long silences that end at different times; after a cut they end together.
constexpr Duration kLongSilence = 600ms;
constexpr size_t kLongSilencesMin = 10;
constexpr Duration kEndsApartMin = 600ms;
constexpr Duration kEndsKeptFor = 2s;

}  // namespace

void Patience::NoteSilence(ServerId server, Duration silence) {
  if (silence >= kLongSilence) back_at_[server] = clock_.Now();
  if (silence < kSilenceMin || silence > kSilenceMax) return;
  Mark("coordinator.doubts_the_network");
  doubts_until_ = clock_.Now() + kDoubtLasts;
  // The event is repeated only for one that is clearly longer.
  if (silence < longest_ + kReportInterval) return;
  longest_ = silence;
  events_.Add("network",
              "the network was silent for {} ms, so silence is now given {} ms longer to end",
              silence / 1ms, std::max(grace_min_, kGraceInDoubt) / 1ms);
}

void Patience::Review(const ClusterMap& map) {
  many_ = std::ranges::count_if(map.servers(), [](const auto& entry) {
            return entry.second.state != ServerState::kDown;
          }) > kFewServersMax;
  ReviewCongestion();
  if (!doubts_until_ || clock_.Now() < *doubts_until_) return;
  doubts_until_.reset();
  longest_ = {};
  events_.Add("network", "the network has been steady for {} minutes", kDoubtLasts / 1min);
}

void Patience::ReviewCongestion() {
  const Instant now = clock_.Now();
  std::erase_if(back_at_, [&](const auto& entry) { return now - entry.second > kEndsKeptFor; });
  bool congested = back_at_.size() >= kLongSilencesMin;
  if (congested && !congested_) {
    const auto [first, last] = std::ranges::minmax(back_at_ | std::views::values);
    congested = last - first >= kEndsApartMin;
  }
  if (std::exchange(congested_, congested) == congested) return;
  events_.Add("network", "{}",
              congested ? "the network is congested, so silent servers are not replaced"
                        : "the network is no longer congested");
}

Duration Patience::Grace(Duration at_least) const {
  const Duration learnt = congested_ ? kGraceInCongestion : doubts_until_ ? kGraceInDoubt : 0ms;
  return std::max({grace_min_, at_least, learnt});
}

Duration Patience::LinkGrace() const {
  return std::max(grace_min_, many_           ? kLinkGraceAmongMany
                              : doubts_until_ ? kLinkGraceInDoubt
                                              : 0ms);
}

}  // namespace gimbal::coordination
