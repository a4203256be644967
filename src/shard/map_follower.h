#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "shard/membership_lease.h"
#include "wire/message.h"

namespace gimbal {

// Keeps a shard's copy of the map. It normally comes from the coordinator; a shard that the
// coordinator cannot reach learns from pings that it is behind, and asks a peer.
class MapFollower {
 public:
  MapFollower(NodeId self, const Clock& clock, Outbox& outbox, uint16_t coordinators)
      : server_(self.server),
        clock_(clock),
        outbox_(outbox),
        coordinators_(coordinators),
        lease_(self, map_, outbox, coordinators, clock.Now()) {}

  const ClusterMap& map() const { return map_; }
  const MembershipLease& lease() const { return lease_; }
  // A coordinator has said that others can reach this server.
  bool is_address_accepted() const { return is_address_accepted_; }

  // Returns whether the map changed.
  bool Apply(const MapUpdate& update);
  // A peer that the map does not list is never asked. Those that it lists are, in turn.
  void OnPeerVersion(NodeId peer, MapVersion version);
  void OnWanted(NodeId peer, const MapWanted& wanted);

  // Whether the map is known to have been the latest at some moment after `since`, and within the
  // length of a promise. Each call also has the coordinators asked, for as long as a request may
  // be held.
  bool IsCurrent(Instant since);
  void OnCheck(NodeId peer, const MapCheck& check);
  // Returns whether a call of IsCurrent() that failed may succeed now, or the lease is held again.
  bool OnChecked(NodeId from, const MapChecked& checked);
  void Advance(Instant now);
  // So much time has passed that the monotonic clock did not count.
  void OnStandstill(Duration length);

 private:
  void AskTheNextServer();

  const ServerId server_;
  const Clock& clock_;
  Outbox& outbox_;
  uint16_t coordinators_;
  ClusterMap map_;
  MembershipLease lease_;
  std::optional<Instant> behind_since_;
  // Those that have not answered.
  Nodes asked_;
  ServerId asked_in_turn_{};

  Instant current_at_ = Instant::min();
  Instant stood_still_at_ = Instant::min();
  Instant checks_end_at_ = Instant::min();
  Instant next_check_at_ = Instant::min();
  bool check_failed_ = false;
  bool is_address_accepted_ = false;
};

}  // namespace gimbal
