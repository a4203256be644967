#include "shard/map_follower.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// Longer than the coordinator takes to tell everyone, since a peer sends the whole map. In a large
// cluster, a shard that a change does not concern hears of it in answer to its next report.
constexpr Duration kLagTolerated = 2 * kReportInterval;
// The coordinator's update of thousands of tablets takes a while on a slow link, and a peer's copy
// of the map would only delay it.
constexpr Duration kLagToleratedPerTablet = 100us;

}  // namespace

bool MapFollower::Apply(const MapUpdate& update) {
  if (!map_.Apply(update)) return false;
  behind_since_.reset();
  asked_.clear();
  if (!is_address_accepted_) next_check_at_ = Instant::min();
  return true;
}

void MapFollower::OnPeerVersion(NodeId peer, MapVersion version) {
  if (version <= map_.version()) return;
  const Instant now = clock_.Now();
  if (!behind_since_) behind_since_ = now;
  // Pings are periodic, so the same peer's always comes first, and that peer may be deaf.
  const bool asked_before = Includes(asked_, peer);
  const bool is_unlisted = map_.version() != 0 && map_.FindServer(peer.server) == nullptr;
  const Duration tolerated =
      std::max<Duration>(kLagTolerated, kLagToleratedPerTablet * map_.tablets().size());
  if (now - *behind_since_ < tolerated + (asked_before || is_unlisted ? kPingInterval : 0ms))
    return;
  behind_since_ = now;
  if (is_unlisted) return AskTheNextServer();
  if (asked_before) asked_.clear();
  asked_.push_back(peer);
  Mark("map.asked_of_a_peer");
  outbox_.Send(peer, MapWanted{map_.version()});
}

void MapFollower::AskTheNextServer() {
  auto next = map_.servers().upper_bound(asked_in_turn_);
  for (size_t left = map_.servers().size(); left > 0; --left, ++next) {
    if (next == map_.servers().end()) next = map_.servers().begin();
    if (next->first == server_ || !map_.IsLive(next->first)) continue;
    asked_in_turn_ = next->first;
    return outbox_.Send({next->first}, MapWanted{map_.version()});
  }
}

void MapFollower::OnWanted(NodeId peer, const MapWanted& wanted) {
  if (wanted.have < map_.version()) outbox_.Send(peer, map_.Snapshot());
}

bool MapFollower::IsCurrent(Instant since) {
  const Instant now = clock_.Now();
  checks_end_at_ = now + kHoldMax;
  const bool current = current_at_ > std::max(since, now - kPromise);
  check_failed_ |= !current;
  return current;
}

void MapFollower::OnCheck(NodeId peer, const MapCheck& check) {
  const Instant now = clock_.Now();
  const Duration age = now - std::max(current_at_, now - kMembershipLease);
  outbox_.Send(peer, MapChecked{check.sent_at, map_.version(), age, map_.IsLive(peer.server)});
}

bool MapFollower::OnChecked(NodeId from, const MapChecked& checked) {
  const Instant now = clock_.Now();
  if (checked.age < Duration{} || checked.check_sent_at > now) return false;
  if (checked.check_sent_at <= stood_still_at_) return false;
  is_address_accepted_ |= from.IsCoordinator() && checked.lists_asker && !checked.doubts_address;
  const bool was_held = lease_.IsHeld(now);
  lease_.OnAnswer(from, checked);
  const bool is_regained = !was_held && lease_.IsHeld(now);
  if (!from.IsCoordinator() || checked.version > map_.version()) return is_regained;
  current_at_ = std::max(current_at_, checked.check_sent_at - checked.age);
  return std::exchange(check_failed_, false) || is_regained;
}

void MapFollower::OnStandstill(Duration length) {
  if (Planted("lease.outlives_a_standstill")) return;
  length = std::min(length, kMembershipLease);
  stood_still_at_ = clock_.Now();
  if (current_at_ != Instant::min()) current_at_ -= length;
  lease_.OnStandstill(length);
}

void MapFollower::Advance(Instant now) {
  lease_.Advance(now);
  const bool is_urgent = now < checks_end_at_;
  if (!is_urgent && (is_address_accepted_ || !map_.IsLive(server_))) return;
  if (now < next_check_at_) return;
  next_check_at_ = now + (is_urgent ? kPingInterval : kReportInterval);
  for (uint16_t i = 0; i < coordinators_; ++i) outbox_.Send(NodeId::Coordinator(i), MapCheck{now});
}

}  // namespace gimbal
