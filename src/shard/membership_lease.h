#pragma once

#include <cstdint>
#include <set>

#include "base/time.h"
#include "wire/message.h"

namespace gimbal {

// A shard serves only while it knows that, at some moment in the last kMembershipLease, its server
// had not been declared down. It learns that from the active coordinator, or from a server that has
// heard that coordinator, or else from half of the servers, whose own maps say so.
//
// So a minority that is cut off stops before an operator can give it up, and a cluster that has
// only lost its coordinators does not. See "After a loss" in docs/architecture.md.
class MembershipLease {
 public:
  // No server can have been declared down before it started.
  MembershipLease(NodeId self, const ClusterMap& map, Outbox& outbox, uint16_t coordinators,
                  Instant started_at);

  bool IsHeld(Instant now) const { return now < ends_at_; }
  void OnAnswer(NodeId from, const MapChecked& answer);
  void Advance(Instant now);
  void OnStandstill(Duration length);

 private:
  void Renew(Instant live_at);
  bool HasEnoughVotes() const;
  void PollServers(Instant now);

  const NodeId self_;
  const ClusterMap& map_;
  Outbox& outbox_;
  const uint16_t coordinators_;
  Instant ends_at_;

  Instant next_check_at_ = Instant::min();
  // When it began to ask for the next renewal.
  Instant asking_since_ = Instant::max();
  Instant next_poll_at_ = Instant::min();
  // These have vouched for it since `votes_since_`, which is max() between polls.
  std::set<ServerId> votes_;
  Instant votes_since_ = Instant::max();
};

}  // namespace gimbal
