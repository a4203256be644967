#include "coordinator/watch/links.h"

#include <algorithm>

namespace gimbal::coordination {
namespace {

// Both ends must report for this long while one complains. A crash, a pause, and the complaints of
// a server that has just woken from one, are all over sooner.
constexpr Duration kBrokenAfter = 180ms;
constexpr Duration kShakyFor = 10s;

}  // namespace

void Links::Take(NodeId from, const std::vector<ServerId>& silent) {
  if (silent.empty()) {
    complaints_.erase(from);
    return;
  }
  const Instant now = clock_.Now();
  std::map<ServerId, Complaint>& complaints = complaints_[from];
  std::map<ServerId, Complaint> renewed;
  for (const ServerId accused : silent) {
    const auto old = complaints.find(accused);
    renewed[accused] = {old == complaints.end() ? now : old->second.first_at, now};
  }
  complaints = std::move(renewed);
}

void Links::Review() {
  const Instant now = clock_.Now();
  std::erase_if(complaints_, [&](const auto& entry) {
    return now - entry.second.begin()->second.last_at >= kUnheard;
  });
  std::erase_if(broken_at_, [&](const auto& entry) { return now - entry.second > kShakyFor; });

  accused_.clear();
  broken_.clear();
  for (const auto& [accuser, complaints] : complaints_) {
    for (const auto& [accused, complaint] : complaints) {
      accused_.insert(accused);
      if (!BlamesTheLink(accuser.server, accused, complaint)) continue;
      broken_.insert(std::minmax(accuser.server, accused));
      broken_at_[accuser.server] = broken_at_[accused] = now;
    }
  }
}

bool Links::BlamesTheLink(ServerId accuser, ServerId accused, const Complaint& complaint) const {
  if (accuser == accused || !reports_.Hears(accuser) || !reports_.Hears(accused)) return false;
  const Instant from = std::max({complaint.first_at, reports_.Find(accuser)->steady_since,
                                 reports_.Find(accused)->steady_since});
  return std::min(complaint.last_at, reports_.HeardAt(accused)) - from >= kBrokenAfter + grace_;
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
