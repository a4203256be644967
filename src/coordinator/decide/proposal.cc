#include "coordinator/decide/proposal.h"

#include <algorithm>

#include "base/check.h"
#include "base/marks.h"

namespace gimbal::coordination {

size_t TabletsMax(const ClusterMap& map) {
  size_t shards = 0;
  for (const auto& [id, server] : map.servers()) shards += server.shards;
  return std::max(kTabletsMax, 2 * shards);
}

std::optional<NodeId> NodeOn(const Nodes& nodes, ServerId server) {
  const auto found = std::ranges::find(nodes, server, &NodeId::server);
  return found == nodes.end() ? std::nullopt : std::optional(*found);
}

Nodes Without(Nodes nodes, NodeId node) {
  nodes.erase(std::remove(nodes.begin(), nodes.end(), node), nodes.end());
  return nodes;
}

Nodes NotIn(const Nodes& others, Nodes nodes) {
  for (const NodeId other : others) nodes = Without(nodes, other);
  return nodes;
}

Nodes Replacing(NodeId old, NodeId with, Nodes nodes) {
  std::ranges::replace(nodes, old, with);
  return nodes;
}

Nodes OwnedBy(NodeId owner, const Nodes& nodes) {
  Nodes result = Without(nodes, owner);
  result.insert(result.begin(), owner);
  return result;
}

Nodes BestThree(const ClusterMap& map, const Nodes& members) {
  if (members.size() <= kCopies) return members;
  Nodes best;
  for (size_t third = 2; third < members.size(); ++third) {
    for (size_t second = 1; second < third; ++second) {
      const Nodes three = {members.front(), members[second], members[third]};
      if (map.CountMachines(three) > map.CountMachines(best)) best = three;
    }
  }
  return best;
}

Nodes WithASharersSeat(const ClusterMap& map, Nodes members, const Tablet& tablet, NodeId node) {
  std::optional<NodeId> sharer;
  for (const NodeId backup : Without(members, members.front())) {
    if (map.CountMachines(Without(members, backup)) < map.CountMachines(members)) continue;
    if (!sharer || Includes(tablet.filling, backup) || !Includes(tablet.filling, *sharer)) {
      sharer = backup;
    }
  }
  CHECK(sharer.has_value());
  members = Without(members, *sharer);
  members.push_back(node);
  return members;
}

void AddDonor(Tablet& tablet, NodeId node, bool is_partial) {
  if (!is_partial) tablet.partial_donors = Without(tablet.partial_donors, node);
  if (Includes(tablet.donors, node)) return;
  tablet.donors.push_back(node);
  if (is_partial) tablet.partial_donors.push_back(node);
}

SlotRange PartOf(SlotRange slots, size_t index, size_t count) {
  return {static_cast<Slot>(slots.first + slots.Size() * index / count),
          static_cast<Slot>(slots.first + slots.Size() * (index + 1) / count - 1)};
}

Tablet Propose(const Tablet& old, SlotRange slots, const Nodes& members) {
  CHECK(HasEpochsLeft(old) && old.slots.Contains(slots));
  Tablet next{.slots = slots, .epoch = Next(old.epoch), .members = members};
  next.settled = old.settled;
  if (!Planted("standby.role_ends_with_the_epoch")) next.role = old.role;
  next.third_machine_is_full = old.third_machine_is_full;
  next.repair_cannot_end = old.repair_cannot_end;
  next.recovery = old.recovery;
  for (Void given_up : old.voids) {
    if (!given_up.slots.Overlaps(slots)) continue;
    given_up.slots = given_up.slots.Intersect(slots);
    next.voids.push_back(given_up);
  }

  next.history.push_back({old.slots, old.epoch, AllInTheLog(old)});
  for (const Membership& earlier : old.history) {
    if (Planted("coordinator.forgets_history")) break;
    if (earlier.slots.Overlaps(slots)) next.history.push_back(earlier);
  }

  for (const NodeId member : members) {
    CHECK(std::ranges::count(members, member.server, &NodeId::server) == 1);
    if (!Includes(old.members, member) || Includes(old.filling, member)) {
      next.filling.push_back(member);
    }
  }

  const auto stays_if_complete = [&](NodeId member) {
    return Includes(members, member) || Includes(old.filling, member);
  };
  next.saved_twice =
      old.saved_twice && !old.frozen && std::ranges::all_of(old.members, stays_if_complete);

  if (!Planted("coordinator.forgets_lineage")) next.donors = old.donors;
  next.partial_donors = old.partial_donors;
  for (const NodeId member : NotIn(members, old.members)) {
    AddDonor(next, member, Includes(old.filling, member));
  }
  for (const NodeId node : NotIn(members, old.log_members)) {
    if (NodeOn(members, node.server)) {
      AddDonor(next, node, /*is_partial=*/true);
    } else {
      next.log_members.push_back(node);
    }
  }
  for (const NodeId absentee : old.absentees) {
    (Includes(members, absentee) ? next.returned : next.absentees).push_back(absentee);
  }
  for (const NodeId member : old.returned) {
    if (Includes(next.filling, member)) next.returned.push_back(member);
  }
  return next;
}

Tablet CarryOn(const Tablet& old, SlotRange slots) {
  Tablet next = Propose(old, slots, old.members);
  next.operation = old.operation;
  next.cause = old.cause;
  next.turn = old.turn;
  next.bytes_expected = old.bytes_expected / old.slots.Size() * slots.Size();
  next.awaits_absentee = old.awaits_absentee;
  next.stand_ins = old.stand_ins;
  next.next_members = old.next_members;
  if (old.rate_max > 0) {
    next.rate_max =
        static_cast<uint64_t>(std::max(1.0, 1.0 * old.rate_max * slots.Size() / old.slots.Size()));
  }
  return next;
}

std::vector<Tablet> WithRemainders(const Tablet& old, const std::vector<Tablet>& pieces) {
  std::vector<Tablet> all;
  Slot next = old.slots.first;
  for (const Tablet& piece : pieces) {
    if (next < piece.slots.first) {
      all.push_back(CarryOn(old, {next, static_cast<Slot>(piece.slots.first - 1)}));
    }
    all.push_back(piece);
    next = piece.slots.last + 1;
  }
  if (next <= old.slots.last) all.push_back(CarryOn(old, {next, old.slots.last}));
  return all;
}

Tablet ProposeMerge(std::span<const Tablet> parts) {
  Tablet merged{.slots = {parts.front().slots.first, parts.back().slots.last},
                .members = parts.front().members,
                .settled = kEpochMax,
                .role = parts.front().role};
  for (const Tablet& part : parts) {
    CHECK(HasEpochsLeft(part) && part.IsSettled() && part.Owner() == merged.Owner());
    CHECK(std::ranges::is_permutation(part.members, merged.members) && part.log_members.empty());
    merged.epoch = std::max(merged.epoch, Next(part.epoch));
    merged.settled = std::min(merged.settled, part.settled);
    merged.third_machine_is_full |= part.third_machine_is_full;
    merged.history.push_back({part.slots, part.epoch, part.members});
    merged.voids.insert(merged.voids.end(), part.voids.begin(), part.voids.end());
  }
  std::ranges::stable_sort(merged.history, std::greater(), &Membership::epoch);
  return merged;
}

}  // namespace gimbal::coordination
