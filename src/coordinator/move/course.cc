#include "coordinator/move/course.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "coordinator/decide/guards.h"
#include "coordinator/decide/placement.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// A tablet is not split between two backups for less than this much of a shard's time.
constexpr double kLoadWorthASplit = 0.03;

// A server that gets slots back while it is redirecting a pipeline runs the rest of that before the
// part that it has sent away. This is longer than a client may stall in one.
constexpr Duration kTimeAwayMin = 500ms;

bool HasJustLeftHome(const Context& context, const Leg& leg, const Tablet& tablet) {
  return leg.turned_back && tablet.Owner().server != leg.to.front().server &&
         context.draft.Age(tablet) < kTimeAwayMin;
}

Nodes CompleteMembers(const Tablet& tablet) { return NotIn(tablet.filling, tablet.members); }

Nodes Among(const Nodes& others, const Nodes& nodes) { return NotIn(NotIn(others, nodes), nodes); }

bool IsSameSet(const Nodes& a, const Nodes& b) { return std::ranges::is_permutation(a, b); }

// Adds those of `wanted` that are members of the tablet, or can become members again.
void Seat(const Context& context, const Tablet& tablet, const Nodes& wanted, size_t count_max,
          Nodes& members) {
  for (const NodeId node : wanted) {
    if (members.size() == count_max || NodeOn(members, node.server)) continue;
    members.push_back(node);
    const bool may_return = Includes(tablet.donors, node) && !NodeOn(tablet.members, node.server) &&
                            context.FitnessOf(node.server).MayJoin();
    if (!(Includes(tablet.members, node) || may_return) || context.detector.AnyBroken(members)) {
      members.pop_back();
    }
  }
}

// A cancelled move may find that some of the members it came from are gone. Others then stay, first
// those that are on machines of their own.
Nodes Destination(const Context& context, const Leg& leg, const Tablet& tablet) {
  if (!leg.turned_back) return leg.to;
  Nodes members;
  Seat(context, tablet, leg.to, kCopies, members);
  for (const bool may_share : {false, true}) {
    for (const Nodes& others : {CompleteMembers(tablet), tablet.members}) {
      for (const NodeId other : others) {
        Nodes joined = members;
        Seat(context, tablet, {other}, kCopies, joined);
        if (may_share || IsOnFewerMachines(context, members, joined)) members = joined;
      }
    }
  }
  return members.size() == kCopies ? members : BestThree(context.map(), tablet.members);
}

struct Seating {
  Nodes members;
  // Any of these may own the slots. Never empty.
  Nodes owners;
};

Seating SeatingOf(const Context& context, const Leg& leg, const Tablet& tablet, const Nodes& to) {
  Seating seating{to, {to.front()}};
  const Nodes complete = CompleteMembers(tablet);
  if (NotIn(complete, to).empty()) return seating;

  const Nodes backups = Without(leg.from, leg.from.front());
  Nodes preferred;
  Nodes staying;
  if (leg.turned_back) {
    preferred = {to.front()};
  } else if (leg.way == Way::kCopyFirst) {
    preferred = {leg.from.front()};
    staying = leg.from;
  } else if (leg.way == Way::kThroughBackups) {
    preferred = staying = backups;
  } else if (leg.keeps_backups) {
    staying = Among(complete, backups);
  }
  Seat(context, tablet, staying, 2 * kCopies, seating.members);
  if (preferred.empty()) return seating;

  // One that has come back to the log owns nothing until it has caught up.
  const Nodes able = Among(complete, seating.members);
  const Nodes present = Among(seating.members, {tablet.Owner()});
  for (const Nodes& owners : {Among(able, preferred), able, present}) {
    if (owners.empty()) continue;
    seating.owners = owners;
    break;
  }
  return seating;
}

// The owner, then the complete members, then the rest, each in the order that they had.
Nodes InOrder(const Tablet& old, NodeId owner, const Nodes& members) {
  Nodes ordered = Among(members, CompleteMembers(old));
  for (const NodeId member : NotIn(ordered, members)) ordered.push_back(member);
  return OwnedBy(owner, ordered);
}

bool IsFinal(const Nodes& members, const Nodes& to) {
  return members.front() == to.front() && IsSameSet(members, to);
}

// `slots` are in both `old` and `leg`.
std::vector<Tablet> ProposeWay(const Context& context, const Leg& leg, const Tablet& old,
                               SlotRange slots, LoadSharing& sharing) {
  const Nodes to = Destination(context, leg, old);
  Seating seating = SeatingOf(context, leg, old, to);
  // Each new owner costs every client a redirection.
  for (const NodeId spares_one : {old.Owner(), to.front()}) {
    if (Includes(seating.owners, spares_one)) seating.owners = {spares_one};
  }
  std::vector<Tablet> proposals;
  for (const auto& [part, owner] : sharing.Give(old, slots, seating.owners)) {
    const Nodes members = InOrder(old, owner, seating.members);
    const bool is_final = IsFinal(members, to);
    proposals.push_back(Propose(old, part, is_final ? to : members));
    if (!is_final) proposals.back().next_members = to;
  }
  if (proposals.size() > 1) Mark("move.spread_over_backups");
  return proposals;
}

}  // namespace

std::vector<LoadSharing::Share> LoadSharing::Give(const Tablet& tablet, SlotRange slots,
                                                  Nodes candidates) {
  if (candidates.size() == 1) return {{slots, candidates.front()}};
  std::ranges::stable_sort(candidates, {}, [&](NodeId shard) { return LoadOf(shard); });
  const NodeId idlest = candidates.front();
  const double cost = CostOf(tablet, slots);
  const double for_the_next = (cost - (LoadOf(candidates[1]) - LoadOf(idlest))) / 2;
  if (for_the_next >= kLoadWorthASplit &&
      context_.map().tablets().size() < TabletsMax(context_.map()) * 7 / 8) {
    const double cost_of_a_request = cost / context_.load.RequestsOf(slots);
    double taken = 0;
    Slot cut = slots.first;
    for (; cut < slots.last; ++cut) {
      const double more = cost_of_a_request * context_.load.RequestsOf({cut, cut});
      if (taken + more / 2 > for_the_next) break;
      taken += more;
    }
    if (taken >= kLoadWorthASplit) {
      LoadOf(candidates[1]) += taken;
      LoadOf(idlest) += cost - taken;
      return {{{slots.first, static_cast<Slot>(cut - 1)}, candidates[1]},
              {{cut, slots.last}, idlest}};
    }
  }
  LoadOf(idlest) += cost;
  return {{slots, idlest}};
}

double& LoadSharing::LoadOf(NodeId shard) {
  const auto [entry, is_new] = loads_.try_emplace(shard);
  const Instant since = context_.clock.Now() - Latencies::kKeptFor;
  if (is_new) entry->second = context_.latencies.OfShard(shard, since).load;
  return entry->second;
}

double LoadSharing::CostOf(const Tablet& tablet, SlotRange slots) const {
  const Instant since = context_.clock.Now() - Latencies::kKeptFor;
  double cost = 0;
  for (const NodeId holder : MembersAndDonors(tablet)) {
    const Sample range = context_.latencies.OfSlots(slots, {&holder, 1}, since);
    if (range.requests == 0) continue;
    const ShardSample shard = context_.latencies.OfShard(holder, since);
    cost += shard.load * range.requests / shard.requests.requests;
  }
  return cost;
}

uint64_t BytesExpected(const Context& context, const Tablet& tablet, SlotRange slots) {
  const uint64_t heard = context.load.Of(slots).memory_bytes;
  if (context.load.HasHeardOf(slots)) return heard;
  return std::max(heard, tablet.bytes_expected / tablet.slots.Size() * slots.Size());
}

void Departures::Add(const Operation& operation, const Leg& leg, Turn turn) {
  const Tablet& old = *context_.map().FindTablet(leg.slots.first);
  std::vector<Tablet> added;
  if (turn == Turn::kNow) {
    added = ProposeWay(context_, leg, old, leg.slots, sharing_);
  } else {
    added = {leg.slots == old.slots ? old : Propose(old, leg.slots, old.members)};
    added.front().next_members = leg.to;
    added.front().rate_max = 0;
  }
  std::vector<Tablet>& pieces = pieces_[old.slots.first];
  for (Tablet& piece : added) {
    piece.operation = operation.id;
    piece.cause = operation.cause;
    piece.turn = turn;
    piece.bytes_expected = BytesExpected(context_, old, piece.slots);
    pieces.insert(std::ranges::lower_bound(pieces, piece.slots, {}, &Tablet::slots), piece);
  }
}

std::vector<Tablet> Departures::Proposals() const {
  std::vector<Tablet> proposals;
  for (const auto& [first, pieces] : pieces_) {
    std::ranges::move(WithRemainders(*context_.map().FindTablet(first), pieces),
                      std::back_inserter(proposals));
  }
  return proposals;
}

bool WaitsToGoBack(const Context& context, const Leg& leg, const Tablet& tablet) {
  return HasJustLeftHome(context, leg, tablet) ||
         (leg.turned_back && MayChange(context, tablet, Urgency::kOrdinary) &&
          !IsFinal(FinalMembers(tablet), Destination(context, leg, tablet)));
}

std::vector<Tablet> Steer(const Context& context, const Leg& leg, const Tablet& tablet,
                          LoadSharing& sharing) {
  if (!MayChange(context, tablet, Urgency::kOrdinary)) return {};
  // Once everything is copied, settling takes the step that is left.
  if (!leg.turned_back && Among(tablet.filling, leg.to).empty()) return {};

  const Nodes to = Destination(context, leg, tablet);
  const Seating seating = SeatingOf(context, leg, tablet, to);
  if (IsSameSet(seating.members, tablet.members) && Includes(seating.owners, tablet.Owner())) {
    if (IsFinal(FinalMembers(tablet), to)) return {};
    Tablet same_epoch = tablet;
    same_epoch.next_members = IsFinal(tablet.members, to) ? Nodes() : to;
    return {same_epoch};
  }
  if (HasJustLeftHome(context, leg, tablet) && Includes(seating.owners, leg.to.front())) return {};
  std::vector<Tablet> proposals = ProposeWay(context, leg, tablet, tablet.slots, sharing);
  for (Tablet& proposal : proposals) {
    proposal.operation = tablet.operation;
    proposal.cause = tablet.cause;
  }
  return proposals;
}

}  // namespace gimbal::coordination
