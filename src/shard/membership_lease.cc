#include "shard/membership_lease.h"

#include <algorithm>

#include "base/marks.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// The lease is renewed when it is this old.
constexpr Duration kRenewalAge = 500ms;
// Polling connects every shard to every server, so it waits out a change of coordinator, and a
// shard that has been paused tries the coordinators first.
constexpr Duration kPollAge = 3s;
constexpr Duration kPollDelay = 2 * kReportInterval;
constexpr Duration kPollInterval = 250ms;

}  // namespace

MembershipLease::MembershipLease(NodeId self, const ClusterMap& map, Outbox& outbox,
                                 uint16_t coordinators, Instant started_at)
    : self_(self),
      map_(map),
      outbox_(outbox),
      coordinators_(coordinators),
      ends_at_(started_at + kMembershipLease) {}

void MembershipLease::Renew(Instant live_at) {
  ends_at_ = std::max(ends_at_, live_at + kMembershipLease);
}

void MembershipLease::OnStandstill(Duration length) {
  ends_at_ -= length;
  votes_since_ = Instant::max();
}

// A server that is down in this map may be back in a later one, on the other side of a cut. But it
// may as well have been taken away for good, so those that are left go on while all of them agree.
bool MembershipLease::HasEnoughVotes() const {
  const size_t live = std::ranges::count_if(
      map_.servers(), [](const auto& entry) { return entry.second.state != ServerState::kDown; });
  if (2 * votes_.size() < live) return false;
  if (votes_.size() >= live || Planted("lease.counts_only_the_live")) return true;
  std::set<std::string_view> names;
  for (const auto& [id, server] : map_.servers()) names.insert(server.name);
  return 2 * votes_.size() >= names.size();
}

void MembershipLease::OnAnswer(NodeId from, const MapChecked& answer) {
  if (!answer.lists_asker && !Planted("lease.ignores_being_down")) return;
  Renew(answer.check_sent_at - std::min(answer.age, kMembershipLease));
  if (from.IsCoordinator() || answer.check_sent_at < votes_since_) return;

  votes_.insert(from.server);
  if (!HasEnoughVotes() && !Planted("lease.needs_no_quorum")) return;
  Mark("lease.renewed_by_servers");
  Renew(std::exchange(votes_since_, Instant::max()));
}

void MembershipLease::Advance(Instant now) {
  const Duration age = now - (ends_at_ - kMembershipLease);
  if (age < kRenewalAge) {
    asking_since_ = votes_since_ = Instant::max();
    return;
  }
  if (now < next_check_at_ || map_.version() == 0) return;
  next_check_at_ = now + kReportInterval;
  asking_since_ = std::min(asking_since_, now);
  for (uint16_t i = 0; i < coordinators_; ++i) outbox_.Send(NodeId::Coordinator(i), MapCheck{now});
  if (age >= kPollAge && now - asking_since_ >= kPollDelay && now >= next_poll_at_)
    PollServers(now);
}

void MembershipLease::PollServers(Instant now) {
  next_poll_at_ = now + kPollInterval;
  // Older votes would give too short a lease.
  if (votes_since_ == Instant::max() || now - votes_since_ > kPollAge) {
    votes_since_ = now;
    votes_ = {self_.server};
  }
  for (const auto& [id, server] : map_.servers()) {
    if (server.state == ServerState::kDown || votes_.contains(id)) continue;
    outbox_.Send({id, static_cast<uint16_t>(self_.shard % server.shards)}, MapCheck{now});
  }
}

}  // namespace gimbal
