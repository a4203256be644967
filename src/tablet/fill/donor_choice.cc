#include "tablet/fill/donor_choice.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/marks.h"

namespace gimbal {
namespace {

// Long enough for the coordinator to declare a dead donor down.
constexpr Duration kShunTime = 1500ms;

}  // namespace

bool DonorChoice::IsGood(const Tablet& tablet, NodeId node) const {
  // A member that is back needs only the changes, which those that stayed are likeliest to know.
  const bool is_back = Includes(tablet.donors, context_.self);
  return context_.map.IsLive(node.server) && !Includes(tablet.filling, node) &&
         ((Includes(tablet.donors, node) && !is_back) ||
          (Includes(tablet.members, node) && node != context_.self));
}

std::optional<NodeId> DonorChoice::PartnerIn(const Tablet& tablet) const {
  const auto is_good = [&](NodeId node) { return IsGood(tablet, node); };
  if (tablet.filling.size() != 2 || context_.map.CountCompleteCopies(tablet) != 1 ||
      std::ranges::any_of(tablet.donors, is_good) || !tablet.returned.empty()) {
    return std::nullopt;
  }
  return tablet.filling[tablet.filling[0] == context_.self ? 1 : 0];
}

std::optional<NodeId> DonorChoice::Pick(const Tablet& tablet, const Nodes& refused) const {
  return Best(tablet, refused, {}, std::nullopt);
}

std::optional<NodeId> DonorChoice::PickForSweep(const Tablet& tablet, const SlotTask& task) {
  const ClusterMap& map = context_.map;
  if (std::exchange(surveyed_, map.version()) != map.version()) {
    last_holders_.clear();
    for (const Tablet& other : map.tablets()) {
      if (other.filling.size() < 2 || other.IsMoving()) continue;
      for (const NodeId member : other.members) {
        if (!Includes(other.filling, member)) last_holders_.insert(member.server);
      }
    }
  }
  return Best(tablet, task.refused, task.passed_over, PartnerIn(tablet));
}

// Those that were `passed_over` come last.
std::optional<NodeId> DonorChoice::Best(const Tablet& tablet, const Nodes& refused,
                                        const Nodes& passed_over,
                                        std::optional<NodeId> partner) const {
  const Instant now = context_.clock.Now();
  const auto cost = [&](NodeId node) {
    const auto found = experience_.find(node);
    const Experience known = found == experience_.end() ? Experience{} : found->second;
    const bool is_good = IsGood(tablet, node);
    // One that was away as well is complete, but cannot tell what has changed.
    const bool was_away_too =
        is_good && Includes(tablet.returned, context_.self) && Includes(tablet.donors, node);
    return std::tuple(std::max(known.shunned_until, now), Includes(passed_over, node),
                      node != partner, !is_good, was_away_too, last_holders_.contains(node.server),
                      known.in_flight, known.last_asked);
  };
  std::optional<NodeId> best;
  const auto consider = [&](NodeId node) {
    if (Includes(refused, node) || !context_.map.IsLive(node.server)) return;
    if (!best || cost(node) < cost(*best)) best = node;
  };
  for (const NodeId member : tablet.members) {
    if (member != context_.self) consider(member);
  }
  // This shard may be among them, with an older copy.
  if (!Planted("fill.ignores_lineage")) std::ranges::for_each(tablet.donors, consider);
  return best;
}

bool DonorChoice::IsShunned(NodeId node) const {
  const auto found = experience_.find(node);
  return found != experience_.end() && context_.clock.Now() < found->second.shunned_until;
}

void DonorChoice::OnAsked(NodeId node) {
  Experience& experience = experience_[node];
  ++experience.in_flight;
  experience.last_asked = ++asked_;
}

void DonorChoice::OnAnswered(NodeId node) {
  Experience& experience = experience_[node];
  --experience.in_flight;
  experience.answered_at = context_.clock.Now();
  experience.shunned_until = Instant::min();
}

bool DonorChoice::OnTimedOut(NodeId node, Instant asked_at) {
  Mark("fill.donor_timed_out");
  Experience& experience = experience_[node];
  --experience.in_flight;
  if (experience.answered_at > asked_at) return false;
  experience.shunned_until = context_.clock.Now() + kShunTime;
  return true;
}

}  // namespace gimbal
