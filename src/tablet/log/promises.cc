#include "tablet/log/promises.h"

#include <algorithm>

#include "base/marks.h"
#include "wire/timing.h"

namespace gimbal {

Promises::Promises(const Nodes& members, NodeId self) {
  for (const NodeId member : members) {
    if (member != self) others_.push_back({member});
  }
}

void Promises::Give(NodeId holder, Instant now) {
  for (Other& other : others_) {
    if (other.node == holder) other.given_until = now + kPromise + kPromiseMargin;
  }
}

void Promises::Take(NodeId giver, Instant asked_at) {
  Instant earliest = Instant::max();
  for (Other& other : others_) {
    if (other.node == giver) other.held_until = std::max(other.held_until, asked_at + kPromise);
    earliest = std::min(earliest, other.held_until);
  }
  held_until_.store(earliest, std::memory_order_relaxed);
}

std::optional<Instant> Promises::ConfirmedAt() const {
  return HeldUntil() == Instant::min() ? std::nullopt : std::optional(HeldUntil() - kPromise);
}

bool Promises::EverHeldFrom(NodeId giver) const {
  return std::ranges::any_of(others_, [&](const Other& other) {
    return other.node == giver && other.held_until != Instant::min();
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
  for (const Other& other : others_) outstanding.push_back({other.node, other.given_until});
  return outstanding;
}

}  // namespace gimbal
