#include "replication/leases.h"

#include <algorithm>

#include "base/marks.h"
#include "protocol/timing.h"

namespace gimbal {

Leases::Leases(const Nodes& members, NodeId self) {
  for (const NodeId member : members) {
    if (member != self) others_.push_back({member});
  }
}

void Leases::Give(NodeId holder, Instant now) {
  for (Other& other : others_) {
    if (other.node == holder) other.given_until = now + kLease + kLeaseMargin;
  }
}

void Leases::Take(NodeId giver, Instant asked_at) {
  held_until_ = Instant::max();
  for (Other& other : others_) {
    if (other.node == giver) other.held_until = std::max(other.held_until, asked_at + kLease);
    held_until_ = std::min(held_until_, other.held_until);
  }
}

bool Leases::EverHeldFrom(NodeId giver) const {
  return std::ranges::any_of(others_, [&](const Other& other) {
    return other.node == giver && other.held_until != Instant::min();
  });
}

void Leases::Inherit(const std::vector<OpenLease>& leases, Instant now) {
  for (const OpenLease& lease : leases) {
    inherited_.push_back({lease.holder, now + lease.remaining});
  }
}

bool Leases::InheritedHaveRunOut(Instant now) const {
  return Planted("handover.skips_the_wait") ||
         std::ranges::all_of(inherited_, [&](const GivenLease& p) { return p.until <= now; });
}

GivenLeases Leases::Outstanding() const {
  GivenLeases outstanding;
  if (!Planted("handover.wait_is_not_passed_on")) outstanding = inherited_;
  for (const Other& other : others_) outstanding.push_back({other.node, other.given_until});
  return outstanding;
}

}  // namespace gimbal
