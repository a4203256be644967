#include "gateway/door.h"

#include <algorithm>

namespace gimbal::gateway {
namespace {

// A read's own deadline passes in any short trouble, and does not count.
constexpr Duration kTimeOutMin = 1s;
constexpr uint64_t kTimeOutsMin = 32;
constexpr uint64_t kServedForEachTimeOutMax = 10;
constexpr Duration kSlowWait = 250ms;

// In each period, in case the servers are further away than they were.
constexpr Duration kLeastWaitRises = 20us;

// About three auctions.
constexpr double kWindowMin = 128;
// Enough to keep the servers busy, and well under the wait after which they refuse.
constexpr Duration kQueueingAllowed = 100ms;
constexpr double kCut = 0.9;
constexpr double kGrowth = 1.1;
constexpr double kFirstGrowth = 1.3;
constexpr Duration kOpensAfter = 2s;

}  // namespace

Door::Sent& Door::SentAt(Instant now) {
  const int64_t period = now.time_since_epoch() / kPeriod;
  Sent& sent = sent_[period % sent_.size()];
  if (sent.period != period) sent = {period};
  return sent;
}

bool Door::HasRoom(Instant now) {
  const int64_t oldest = now.time_since_epoch() / kPeriod - std::ssize(sent_) + 1;
  size_t awaited = 0;
  for (const Sent& sent : sent_) awaited += sent.period >= oldest ? sent.awaited : 0;
  if (static_cast<double>(awaited) < window_) return true;
  refused_at_ = now;
  return false;
}

void Door::NoteResults(size_t count, bool were_served, Instant sent, Instant now) {
  if (sent < closed_at_) return;
  if (window_ > 0 && now - sent < kPeriod * (std::ssize(sent_) - 1)) {
    size_t& awaited = SentAt(sent).awaited;
    awaited -= std::min(awaited, count);
  }
  if (were_served) {
    period_.served += count;
    period_.slow += now - sent > 2 * least_wait_ + kQueueingAllowed ? count : 0;
    period_.waited += (now - sent) * static_cast<int64_t>(count);
  } else if (now - sent >= kTimeOutMin) {
    period_.timed_out += count;
  }
  if (now < period_.began + kPeriod) return;
  if (period_.served > 0) {
    const bool is_first = wait_ == Duration{};
    wait_ = period_.waited / static_cast<int64_t>(period_.served);
    least_wait_ = is_first ? wait_ : std::min(wait_, least_wait_ + kLeastWaitRises);
  }
  if (period_.served > 0 || window_ == 0) Review(now);
  period_ = {now};
}

void Door::Review(Instant now) {
  if (window_ == 0) {
    if (period_.timed_out < std::max(kTimeOutsMin, period_.served / kServedForEachTimeOutMax) ||
        wait_ < kSlowWait) {
      return;
    }
    window_ = kWindowMin;
    has_been_cut_ = false;
    closed_at_ = refused_at_ = now;
    return;
  }
  if (2 * period_.slow > period_.served) {
    window_ = std::max(window_ * kCut, kWindowMin);
    has_been_cut_ = true;
  } else if (refused_at_ >= period_.began) {
    window_ *= has_been_cut_ ? kGrowth : kFirstGrowth;
  } else if (now >= refused_at_ + kOpensAfter) {
    window_ = 0;
  }
}

}  // namespace gimbal::gateway
