#include "scheduler/link_budget.h"

#include <cmath>
#include <cstdio>  // DEBUG
#include <cstdlib>  // DEBUG
#include <utility>

namespace gimbal {
namespace {

// More than the bursts of a link with room to spare, and less than most links' buffers.
constexpr Duration kQueueingMax = 8ms;

// TCP shares a link well enough among fewer, and one or two may have slow links of their own.
constexpr int kStrainedClientsMin = 3;
constexpr int kStrainedPeersMin = 2;

// One is a burst.
constexpr int kTimesFullToLimit = 2;

// Of the capacity. While the link stays full it is still delivering, so a deep cut costs nothing,
// and drains what a surge has left in the sockets.
constexpr double kShareAfterACut = 0.9;
constexpr double kShareMin = 0.2;
constexpr double kCut = 0.9;
// For each review. The capacity may have been misjudged, or have grown.
constexpr double kGrowth = 1.01;
constexpr double kShareOfQuickGrowth = 1.1;
constexpr double kQuickGrowth = 1.05;
constexpr double kShareWithoutLimit = 4;
// Of the newest figure for the capacity.
constexpr double kWeight = 0.25;
// Slower than any link on which a server works.
constexpr double kCapacityMin = 50e3;

// At most, of each direction. A refused write is as long as one that is served, and comes again.
constexpr double kRefusedInputShare = 0.4;
constexpr double kRefusalsShare = 0.2;
constexpr double kAnswersRemembered = 64;

// Credit makes up for a thread that wakes late. One long reply holds up others for no longer than
// the second.
constexpr Duration kLinkCreditMax = 10ms;
constexpr Duration kLinkDebtMax = 250ms;

// Replies can be a hundred times as long as their requests.
constexpr Duration kReadTime = 100us;
constexpr size_t kReadBytesMin = 512;

bool IsBackedUp(const LinkBudget::Look& look) {
  return look.clients.strained >= std::max(kStrainedClientsMin, look.clients.active / 4) ||
         look.peers.strained >= std::max(kStrainedPeersMin, look.peers.active / 2);
}

}  // namespace

void LinkBudget::Charge(Account& account, double bytes) {
  const Instant now = clock_.Now();
  account.paid_at = std::min(std::max(account.paid_at, now - kLinkCreditMax) +
                                 std::chrono::duration_cast<Duration>(bytes / rate_ * 1s),
                             now + kLinkDebtMax);
}

void LinkBudget::NoteRefusals(size_t read, size_t replied) {
  Charge(refusals_, std::max(static_cast<double>(read) / kRefusedInputShare,
                             static_cast<double>(replied) / kRefusalsShare));
}

void LinkBudget::NoteAnswers(size_t count, size_t replied) {
  if (!IsLimited() || count == 0) return;
  const auto answers = static_cast<double>(count);
  usual_reply_bytes_ = std::lerp(usual_reply_bytes_, static_cast<double>(replied) / answers,
                                 answers / (answers + kAnswersRemembered));
}

size_t LinkBudget::ReadBytesMax() const {
  return std::max(static_cast<size_t>(rate_ * Seconds(kReadTime)), kReadBytesMin);
}

void LinkBudget::Review(Duration queueing, absl::FunctionRef<Look()> look) {
  const Instant now = clock_.Now();
  const double seconds = Seconds(now - std::exchange(reviewed_at_, now));
  const double read = std::exchange(in_.bytes, 0);
  const double written = std::exchange(out_.bytes, 0);
  const bool queues = queueing > kQueueingMax;
  const Look seen = queues || IsLimited() ? look() : Look{};
  const double delivered = written - seen.clients.backlog_growth - seen.peers.backlog_growth;
  Adjust(queues && IsBackedUp(seen), std::max({delivered, read, kCapacityMin * seconds}) / seconds);
  static const bool debug = getenv("OVDEBUG");  // DEBUG
  if (debug && (queues || IsLimited())) fprintf(stderr, "L %.3f q%5.1f cl %d/%d pe %d/%d rd %.2f wr %.2f dl %.2f cap %.2f rate %.2f\n", Seconds(now.time_since_epoch()), Seconds(queueing)*1e3, seen.clients.strained, seen.clients.active, seen.peers.strained, seen.peers.active, read/seconds/1e6, written/seconds/1e6, delivered/seconds/1e6, capacity_/1e6, rate_/1e6);  // DEBUG
}

void LinkBudget::Adjust(bool is_full, double delivered_rate) {
  times_full_ = is_full ? times_full_ + 1 : 0;
  if (is_full) {
    if (!IsLimited() && times_full_ < kTimesFullToLimit) return;
    capacity_ = IsLimited() ? std::lerp(capacity_, delivered_rate, kWeight) : delivered_rate;
    rate_ = capacity_ * std::max(std::pow(kCut, times_full_), kShareMin);
  } else if (rate_ > capacity_ * kShareWithoutLimit) {
    capacity_ = rate_ = usual_reply_bytes_ = 0;
  } else {
    const double growth = rate_ > capacity_ * kShareOfQuickGrowth ? kQuickGrowth : kGrowth;
    rate_ = std::max(rate_ * growth, capacity_ * kShareAfterACut);
  }
}

}  // namespace gimbal
