#include "tablet/log/promises.h"

#include <algorithm>

#include "base/marks.h"
#include "wire/timing.h"

namespace gimbal {

GivenPromise PromiseTo(NodeId holder, Instant now, Duration term) {
  constexpr Duration kWhole = kOverduePromise + kOverduePromiseMargin;
  return {holder, now + kWhole, kWhole - term - kPromiseMargin};
}

Promises::Promises(const Nodes& members, NodeId self) {
  for (const NodeId member : members) {
    if (member != self) others_.push_back({member});
  }
}

void Promises::Give(NodeId holder, Instant now, Duration term) {
  for (Other& other : others_) {
    if (other.node != holder) continue;
    // An earlier promise may have had a longer term, and this one may not arrive.
    const Instant fresh_until = std::max(other.given.until - other.given.overdue, now);
    other.given = PromiseTo(holder, now, std::max(term, fresh_until - now - kPromiseMargin));
  }
}

void Promises::Take(NodeId giver, Instant asked_at, Duration term) {
  Instant oldest = Instant::max();
  Instant one_overdue = Instant::max();
  Instant two_overdue = Instant::max();
  for (Other& other : others_) {
    // Even if an earlier one seems to last longer: the clock may have stood still since.
    if (other.node == giver && asked_at > other.asked_at) {
      other.asked_at = asked_at;
      other.fresh_until = asked_at + term;
    }
    oldest = std::min(oldest, other.asked_at);
    two_overdue = std::clamp(other.fresh_until, one_overdue, two_overdue);
    one_overdue = std::min(one_overdue, other.fresh_until);
  }
  if (Planted("promise.two_may_be_overdue")) two_overdue = Instant::max();
  held_until_.store(std::min(two_overdue, oldest + kOverduePromise), std::memory_order_relaxed);
  asked_at_.store(oldest, std::memory_order_release);
}

std::optional<Instant> Promises::ConfirmedAt() const {
  return AskedAt() == Instant::min() ? std::nullopt : std::optional(AskedAt());
}

bool Promises::EverHeldFrom(NodeId giver) const {
  return std::ranges::any_of(others_, [&](const Other& other) {
    return other.node == giver && other.asked_at != Instant::min();
  });
}

void Promises::Inherit(const std::vector<OpenPromise>& promises, Instant now) {
  for (const OpenPromise& promise : promises) {
    inherited_.push_back({promise.holder, now + promise.remaining});
  }
}

bool Promises::InheritedHaveRunOut(Instant now) const {
  return Planted("handover.skips_the_wait") ||
         std::ranges::all_of(inherited_, [&](const GivenPromise& p) { return p.until <= now; });
}

GivenPromises Promises::Outstanding() const {
  GivenPromises outstanding;
  if (!Planted("handover.wait_is_not_passed_on")) outstanding = inherited_;
  for (const Other& other : others_) outstanding.push_back(other.given);
  return outstanding;
}

}  // namespace gimbal
