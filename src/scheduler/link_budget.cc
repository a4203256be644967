#include "scheduler/link_budget.h"

#include <cmath>
#include <cstdlib>
static double Env(const char* name, double usual) { const char* v = getenv(name); return v ? atof(v) : usual; }
#include <utility>

namespace gimbal {
namespace {

// More than the bursts of a link with room to spare, and less than most links' buffers.
constexpr Duration kQueueingMax = 8ms;
constexpr Duration kQueueingOfAnIdleLink = 1ms;

// TCP shares a link well enough among fewer, and one or two may have slow links of their own.
constexpr int kStrainedClientsMin = 3;
constexpr int kStrainedPeersMin = 2;

constexpr double kSurge = 2;
constexpr double kWeightInUsualRate = 1.0 / 32;

// Lost packets and stalls strain connections too, but leave no such backlog.
constexpr Duration kBacklogToLimit = 100ms;
constexpr double kKeptUpWithin = 0.2;

// If deep cuts drain nothing for longer than TCP's first timeout, the trouble is not the shard's.
constexpr double kShareOfDeepCuts = 0.4;
constexpr int kCutsInVainMax = 16;
constexpr Duration kRestAfterCutsInVain = 2s;

constexpr Duration kRefusingTime = 2s;
constexpr Duration kSwampedAfter = 700ms;
constexpr Duration kPauseInRefusals = 300ms;

// Of the capacity. While the link stays full it is still delivering, so a deep cut costs nothing,
// and drains what a surge has left in the sockets.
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

// At most, of the output. They may take all the input that is left, or a backlog of refused writes
// would build up at the clients, and outlast the overload.
constexpr double kRefusalsShare = 0.2;
constexpr double kAnswersRemembered = 64;

// Credit makes up for requests that come in bursts. One long reply holds up others for no longer
// than the second.
constexpr Duration kLinkCreditMax = 30ms;
constexpr Duration kLinkDebtMax = 250ms;

// Replies can be a hundred times as long as their requests.
constexpr Duration kReadTime = 100us;
constexpr size_t kReadBytesMin = 512;
constexpr Duration kRepliesTime = 8ms;
constexpr double kReplyBytesMin = 256;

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
  const Instant now = clock_.Now();
  swamped_ &= IsRefusing(now);
  if (now > refuses_until_ - kRefusingTime + kPauseInRefusals) refusing_since_ = now;
  swamped_ |= now >= refusing_since_ + kSwampedAfter;
  refuses_until_ = now + kRefusingTime;
  static const double share = Env("REF_IN", 1e9);
  Charge(refusals_, std::max(read / share, static_cast<double>(replied) / kRefusalsShare));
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

uint64_t LinkBudget::RequestsMax() const {
  const double reply_bytes = std::max(usual_reply_bytes_, kReplyBytesMin);
  return 1 + static_cast<uint64_t>(rate_ * Seconds(kRepliesTime) / reply_bytes);
}

void LinkBudget::Review(Duration queueing, absl::FunctionRef<Look()> look) {
  const Instant now = clock_.Now();
  const double seconds = Seconds(now - std::exchange(reviewed_at_, now));
  const double read = std::exchange(in_.bytes, 0);
  const double written = std::exchange(out_.bytes, 0);
  const bool queues = queueing > kQueueingMax;
  // A surge fills the sockets several times as fast as they drain, and pings take a while to tell.
  const bool surges = written / seconds > std::max(kSurge * usual_rate_, kCapacityMin);
  const Look seen = queues || surges || IsLimited() ? look() : Look{};
  const double growth = seen.clients.backlog_growth + seen.peers.backlog_growth;
  const double delivered = written - growth;
  usual_rate_ = std::lerp(usual_rate_, delivered / seconds, kWeightInUsualRate);
  backlog_ = queues || surges ? std::max(backlog_ + growth, 0.0) : 0;
  const double carried = std::max({delivered / seconds, read / seconds, kCapacityMin});
  if (!queues || !IsBackedUp(seen)) {
    if (IsLimited()) Raise(queueing);
  } else if (IsLimited()) {
    Cut(carried, /*kept_up=*/std::abs(growth) <= kKeptUpWithin * written);
  } else if (const double capacity = std::max(carried, usual_rate_);
             backlog_ >= capacity * Seconds(kBacklogToLimit) && now >= unlimited_until_) {
    capacity_ = capacity;
    rate_ = capacity_ * kCut;
  }
}

// A link that has carried just what it was given may well carry more.
void LinkBudget::Cut(double carried, bool kept_up) {
  const double share = rate_ / capacity_;
  if (!kept_up || carried > capacity_) capacity_ = std::lerp(capacity_, carried, kWeight);
  rate_ = capacity_ * std::clamp(share * kCut, kShareMin, kCut);
  cuts_in_vain_ = share < kShareOfDeepCuts && carried < 2 * rate_ ? cuts_in_vain_ + 1 : 0;
  if (cuts_in_vain_ < kCutsInVainMax) return;
  unlimited_until_ = reviewed_at_ + kRestAfterCutsInVain;
  Lift();
}

void LinkBudget::Raise(Duration queueing) {
  cuts_in_vain_ = 0;
  const double share = rate_ / capacity_;
  if (share < kCut) {
    rate_ = queueing > kQueueingMax ? rate_ * kQuickGrowth : capacity_ * kCut * kGrowth;
  } else {
    rate_ *=
        share > kShareOfQuickGrowth || queueing < kQueueingOfAnIdleLink ? kQuickGrowth : kGrowth;
  }
  if (share < kShareWithoutLimit) return;
  // While some are refused, stale requests would be served, and fill it again.
  if (!IsRefusing(reviewed_at_)) Lift();
}

void LinkBudget::Lift() {
  capacity_ = rate_ = backlog_ = usual_reply_bytes_ = 0;
  cuts_in_vain_ = 0;
  refuses_until_ = {};
}

}  // namespace gimbal
