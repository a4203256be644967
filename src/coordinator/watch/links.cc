#include "coordinator/watch/links.h"

#include <algorithm>

namespace gimbal::coordination {
namespace {

// Both ends must report for this long while one complains. A crash, a pause, and the complaints of
// a server that has just woken from one, are all over sooner.
constexpr Duration kBrokenAfter = 180ms;
constexpr Duration kShakyFor = 10s;

// Two faulty servers can explain any number of silent links, but not three with no end in common.
constexpr size_t kUnrelatedLinksMax = 2;
// A repair sends copies over the very network that is short of room, so then a link must stay
// silent for this long. One that is only congested lets a ping through sooner.
constexpr Duration kBrokenInCongestionAfter = 5s;
// The links come back one by one, and the last must not be blamed.
constexpr Duration kCongestionLingers = 2s;

std::set<ServerId> AwaitedByRepairs(const ClusterMap& map) {
  std::set<ServerId> awaited;
  for (const Tablet& tablet : map.tablets()) {
    if (tablet.started || !tablet.IsUnderRepair()) continue;
    for (const NodeId member : tablet.members) awaited.insert(member.server);
  }
  return awaited;
}

}  // namespace

void Links::Take(NodeId from, const std::vector<ServerId>& silent) {
  const Instant now = clock_.Now();
  std::map<ServerId, Complaint> renewed;
  for (const ServerId accused : silent) renewed[accused] = {now, now};

  if (const auto old = complaints_.extract(from)) {
    for (const auto& [accused, complaint] : old.mapped()) {
      if (const auto found = renewed.find(accused); found != renewed.end()) {
        found->second = {complaint.first_at, now, complaint.mutual};
      } else if (complaint.mutual && reports_.Hears(accused)) {
        patience_.NoteSilence(from.server, kSuspicion + now - complaint.first_at);
      }
    }
  }
  if (!renewed.empty()) complaints_[from] = std::move(renewed);
}

void Links::Review(const ClusterMap& map) {
  const Instant now = clock_.Now();
  std::erase_if(complaints_, [&](const auto& entry) {
    return now - entry.second.begin()->second.last_at >= kUnheard;
  });
  std::erase_if(broken_at_, [&](const auto& entry) { return now - entry.second > kShakyFor; });
  MatchComplaints();

  const std::map<Link, Duration> silent = FindSilent();
  NoteCongestion(silent);
  const std::set<Link> was_broken = std::exchange(broken_, {});
  const std::set<ServerId> awaited = silent.empty() ? std::set<ServerId>() : AwaitedByRepairs(map);
  const auto limit_of = [&](const Link& link) {
    if (was_broken.contains(link)) return kBrokenAfter;
    // Among few servers, a silence that begins after the congestion is a fault of its own.
    if (patience_.AreMany() ? IsCongested() : silent_in_company_.contains(link)) {
      return std::max(kBrokenInCongestionAfter, patience_.Grace());
    }
    // A repair has had its grace, and a second would take it past 2 s.
    if (awaited.contains(link.first) || awaited.contains(link.second)) return kBrokenAfter;
    return kBrokenAfter + patience_.LinkGrace();
  };
  for (const auto& [link, silence] : silent) {
    if (silence < limit_of(link)) continue;
    broken_.insert(link);
    broken_at_[link.first] = broken_at_[link.second] = now;
  }
}

void Links::MatchComplaints() {
  accused_.clear();
  std::set<Link> made;
  for (const auto& [accuser, complaints] : complaints_) {
    for (const auto& [accused, complaint] : complaints) {
      accused_.insert(accused);
      if (accused != accuser.server) made.emplace(accuser.server, accused);
    }
  }
  for (auto& [accuser, complaints] : complaints_) {
    for (auto& [accused, complaint] : complaints) {
      complaint.mutual |= made.contains({accused, accuser.server});
    }
  }
}

std::map<Links::Link, Duration> Links::FindSilent() const {
  std::map<Link, Duration> silent;
  for (const auto& [shard, complaints] : complaints_) {
    const ServerId accuser = shard.server;
    for (const auto& [accused, complaint] : complaints) {
      if (accuser == accused || !reports_.Hears(accuser) || !reports_.Hears(accused)) continue;
      const Instant from = std::max({complaint.first_at, reports_.Find(accuser)->steady_since,
                                     reports_.Find(accused)->steady_since});
      const Instant until = std::min(complaint.last_at, reports_.HeardAt(accused));
      if (until <= from) continue;
      Duration& longest = silent[std::minmax(accuser, accused)];
      // The time in which an end was unheard uses up some of the grace, and leaves some to redial.
      const Duration used = std::min(from - complaint.first_at, patience_.LinkGrace() / 2);
      longest = std::max(longest, until - from + used);
    }
  }
  return silent;
}

void Links::NoteCongestion(const std::map<Link, Duration>& silent) {
  std::set<ServerId> ends;
  for (const auto& [link, silence] : silent) {
    if (!broken_.contains(link) && !ends.contains(link.first) && !ends.contains(link.second)) {
      ends.insert({link.first, link.second});
    }
  }
  std::erase_if(silent_in_company_,
                [&](const Link& link) { return !silent.contains(link) || !IsCongested(); });
  if (ends.size() <= 2 * kUnrelatedLinksMax) return;
  for (const auto& [link, silence] : silent) silent_in_company_.insert(link);
  congested_until_ = clock_.Now() + kCongestionLingers;
}

bool Links::AnyBroken(const Nodes& nodes) const {
  if (broken_.empty()) return false;
  for (size_t i = 0; i < nodes.size(); ++i) {
    for (size_t j = 0; j < i; ++j) {
      if (IsBroken(nodes[i].server, nodes[j].server)) return true;
    }
  }
  return false;
}

size_t Links::CountBroken(ServerId id) const {
  return std::ranges::count_if(
      broken_, [&](const auto& link) { return link.first == id || link.second == id; });
}

}  // namespace gimbal::coordination
