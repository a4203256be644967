#include "coordinator/decide/succession.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <set>
#include <string_view>
#include <tuple>

#include "coordinator/decide/diagnosis.h"
#include "coordinator/decide/holders.h"
#include "coordinator/decide/machine_rule.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// So that a recovery keeps the layout, and no server needs room for more than it had.
Nodes WhereItWas(const Context& context, const Tablet& tablet) {
  std::vector<Holder> holders = HoldersOf(context, tablet.slots);
  const std::string& owner = context.Server(tablet.Owner().server).name;
  std::ranges::stable_partition(holders, [&](const Holder& holder) {
    return context.Server(holder.node.server).name == owner;
  });
  return WithHolders(context, {}, holders);
}

// On how many machines, up to three, the copies could be once others have joined these survivors.
size_t MachinesWithin(const Context& context, const Tablet& tablet, const Nodes& survivors) {
  std::set<std::string_view> hosts;
  for (const NodeId node : survivors) hosts.insert(context.Server(node.server).host);
  for (const auto& [id, server] : context.map().servers()) {
    if (hosts.size() >= kCopies) break;
    if (context.IsWilling(id) && !NodeOn(tablet.members, id)) hosts.insert(server.host);
  }
  return hosts.size();
}

// Every set of live members that could stay together. The largest need the least copying; then, of
// a broken link's two ends, one that is leaving goes, or else the one with more broken links; and
// last, the one whose machine has another server to take its place.
std::vector<Nodes> SurvivorsByPreference(const Context& context, const Tablet& tablet) {
  Nodes live = context.Live(tablet.members);
  if (live.empty()) return {context.Live(tablet.log_members)};
  // Two that have stopped do not complain of each other, and so would outnumber the one that runs.
  // Without its complaint, that one may be dead, and their disks may have the last copies.
  Nodes running = live;
  const auto has_stopped = [&](NodeId node) { return context.HasStopped(node.server); };
  running.erase(std::remove_if(running.begin(), running.end(), has_stopped), running.end());
  const auto is_missed = [&](NodeId node) {
    return !context.detector.Reaches(node.server, running);
  };
  if (std::ranges::any_of(NotIn(running, live), is_missed)) live = running;
  std::vector<Nodes> sets;
  for (size_t mask = 1; mask < size_t{1} << live.size(); ++mask) {
    Nodes set;
    for (size_t i = 0; i < live.size(); ++i) {
      if ((mask >> i & 1) != 0) set.push_back(live[i]);
    }
    if (set.size() <= kCopies && !context.detector.AnyBroken(set)) sets.push_back(set);
  }
  std::ranges::stable_sort(sets, {}, [&](const Nodes& set) {
    size_t broken = 0;
    for (const NodeId node : set) broken += context.detector.CountBroken(node.server);
    const bool any_leaves =
        std::ranges::any_of(set, [&](NodeId node) { return context.IsLeaving(node.server); });
    return std::tuple(kCopies - set.size(), broken > 0 && any_leaves, broken,
                      kCopies - CountComplete(tablet, set),
                      kCopies - MachinesWithin(context, tablet, set));
  });
  return sets;
}

NodeId ChooseOwner(const Context& context, const Census& census, const Tablet& tablet,
                   const Nodes& survivors) {
  const bool stalled = IsOverdue(context, tablet);
  return *std::ranges::min_element(survivors, {}, [&](NodeId node) {
    const Fitness fitness = context.FitnessOf(node.server);
    const bool doubtful =
        fitness.contact >= Contact::kCutOff || (stalled && node == tablet.Owner());
    // An owner that serves stays, even if it is filling: clients need not be redirected.
    const bool serving = tablet.started && node == tablet.Owner();
    return std::tuple(IsCutOffFromThePast(context, tablet, node), doubtful, !fitness.is_reachable,
                      fitness.pace == Pace::kLimping, !serving, Includes(tablet.filling, node),
                      node != tablet.Owner(), context.detector.addresses().IsUnproven(node.server),
                      census.RankAsHeir(node.server, tablet));
  });
}

std::optional<Nodes> ChooseMembersExcept(const Context& context, const Placement& placement,
                                         const Tablet& tablet, const Nodes& not_recruited) {
  for (const Nodes& survivors : SurvivorsByPreference(context, tablet)) {
    const Nodes kept =
        survivors.empty()
            ? survivors
            : OwnedBy(ChooseOwner(context, placement.census(), tablet, survivors), survivors);
    auto members =
        placement.Complete(tablet, tablet.slots, kept.empty() ? WhereItWas(context, tablet) : kept,
                           Placement::Need::kVital, not_recruited);
    if (members) return KeptApart(context, placement, tablet, *members);
  }
  return std::nullopt;
}

// A server that is leaving may exit before it hears of its new seat. That would be one failure
// more, so it is recruited only when nobody else can be.
std::optional<Nodes> ChooseLinkedMembers(const Context& context, const Placement& placement,
                                         const Tablet& tablet) {
  if (!placement.leavers().empty()) {
    Nodes not_recruited = placement.leavers();
    not_recruited.insert(not_recruited.end(), tablet.members.begin(), tablet.members.end());
    if (auto members = ChooseMembersExcept(context, placement, tablet, not_recruited)) {
      return members;
    }
  }
  return ChooseMembersExcept(context, placement, tablet, tablet.members);
}

bool Stays(const Context& context, NodeId node) {
  return context.IsRunning(node.server) && !context.IsLeaving(node.server);
}

// The most complete first.
std::vector<Nodes> PairsThatStay(const Context& context, const Tablet& tablet) {
  std::vector<Nodes> pairs;
  for (size_t second = 1; second < tablet.members.size(); ++second) {
    for (size_t first = 0; first < second; ++first) {
      const Nodes pair = {tablet.members[first], tablet.members[second]};
      if (Stays(context, pair[0]) && Stays(context, pair[1])) pairs.push_back(pair);
    }
  }
  std::ranges::stable_sort(pairs, std::greater(),
                           [&](const Nodes& pair) { return CountComplete(tablet, pair); });
  return pairs;
}

// `find_hub` is given a pair and a recruit, and names the hub among them if they will do.
std::optional<Nodes> RecruitAroundAHub(
    const Context& context, const Placement& placement, const Tablet& tablet,
    absl::FunctionRef<std::optional<NodeId>(const Nodes&)> find_hub) {
  for (Nodes members : PairsThatStay(context, tablet)) {
    Servers candidates = context.Willing();
    std::erase_if(candidates, [&](const ServerInfo* server) {
      const ServerId id = server->id;
      return NodeOn(tablet.members, id) || context.IsLeaving(id) ||
             context.FitnessOf(id).contact == Contact::kSilent ||
             !find_hub({members[0], members[1], {id}});
    });
    const std::optional<ServerId> recruit = placement.BestOf(candidates, tablet, members);
    if (!recruit) continue;
    const bool is_hub = find_hub({members[0], members[1], {*recruit}})->server == *recruit;
    members.push_back(is_hub ? placement.OwnerShard(*recruit, tablet)
                             : placement.BackupShard(*recruit, tablet));
    return OwnedBy(*find_hub(members), members);
  }
  return std::nullopt;
}

std::optional<NodeId> FindHub(const Context& context, const Tablet& tablet, const Nodes& three) {
  const auto hub = std::ranges::find_if(three, [&](NodeId node) {
    return context.detector.Reaches(node.server, three) && MayBeAHub(context, tablet, node);
  });
  return hub == three.end() ? std::nullopt : std::optional(*hub);
}

// Up to three. A server without a zone is in one of its own.
size_t CountZones(const Context& context, const Nodes& nodes) {
  std::set<std::string_view> zones;
  size_t unzoned = 0;
  for (const NodeId node : nodes) {
    const std::string& zone = context.Server(node.server).zone;
    if (zone.empty()) {
      ++unzoned;
    } else {
      zones.insert(zone);
    }
  }
  return std::min(kCopies, zones.size() + unzoned);
}

// A zone is only preferred, so it is worth no machine, no complete copy, no server in doubt, and no
// move that an operator wants.
bool GainsAZoneForFree(const Context& context, const Tablet& tablet, const Nodes& chosen,
                       const Nodes& nodes) {
  const auto is_sound = [&](NodeId node) { return context.FitnessOf(node.server).IsSound(); };
  const Nodes complete = NotIn(tablet.filling, tablet.members);
  return tablet.IsBalancing() && CountZones(context, nodes) > CountZones(context, chosen) &&
         !IsOnFewerMachines(context, nodes, chosen) &&
         NotIn(complete, nodes).size() <= NotIn(complete, chosen).size() &&
         std::ranges::all_of(nodes, is_sound);
}

}  // namespace

size_t CountComplete(const Tablet& tablet, const Nodes& nodes) {
  return std::ranges::count_if(nodes, [&](NodeId node) { return !Includes(tablet.filling, node); });
}

std::optional<Nodes> AroundAHub(const Context& context, const Tablet& tablet) {
  if (!context.detector.IsAnyBroken()) return std::nullopt;
  const Nodes three = BestThree(context.map(), context.Live(tablet.members));
  const auto runs = [&](NodeId node) {
    return context.IsRunning(node.server) && !context.HasStopped(node.server);
  };
  if (three.size() < kCopies || !context.detector.AnyBroken(three) ||
      !std::ranges::all_of(three, runs) || IsOverdue(context, tablet)) {
    return std::nullopt;
  }
  const std::optional<NodeId> hub = FindHub(context, tablet, three);
  return hub ? std::optional(OwnedBy(*hub, three)) : std::nullopt;
}

std::optional<Nodes> ApartAroundAHub(const Context& context, const Placement& placement,
                                     const Tablet& tablet) {
  const auto are_apart = [&](NodeId one, NodeId other) {
    return placement.cuts().AreApart(context.Server(one.server).host,
                                     context.Server(other.server).host);
  };
  const auto find_hub = [&](const Nodes& three) -> std::optional<NodeId> {
    if (context.map().CountMachines(three) < kCopies) return std::nullopt;
    for (const NodeId hub : three) {
      const Nodes ends = Without(three, hub);
      if (are_apart(ends[0], ends[1]) && !are_apart(hub, ends[0]) && !are_apart(hub, ends[1]) &&
          context.detector.Reaches(hub.server, ends) && MayBeAHub(context, tablet, hub) &&
          placement.census().memory().RoomAfter(three.back().server, tablet.slots) >= 0) {
        return hub;
      }
    }
    return std::nullopt;
  };
  return RecruitAroundAHub(context, placement, tablet, find_hub);
}

std::optional<Nodes> BackToADonor(const Context& context, const Census& census,
                                  const Tablet& tablet, NodeId filler) {
  const Nodes kept = KeptWithout(context, census, tablet, filler);
  for (const NodeId donor : NotIn(tablet.partial_donors, tablet.donors)) {
    const ServerId id = donor.server;
    if (NodeOn(tablet.members, id) || !LackTheMachineOf(context, kept, id) ||
        context.FitnessOf(id).contact == Contact::kSilent) {
      continue;
    }
    const Nodes three = {kept[0], kept[1], donor};
    if (context.detector.AnyBroken(three)) {
      // Beside a leaver ChooseMembers() keeps a hub only for a machine that it would otherwise
      // lack.
      const auto stays = [&](NodeId node) { return Stays(context, node); };
      if (!std::ranges::all_of(three, stays) &&
          context.map().CountMachines(tablet.members) >= kCopies) {
        continue;
      }
      if (const auto hub = FindHub(context, tablet, three)) return OwnedBy(*hub, three);
    } else if (context.IsLeaving(id) && SharesAMachineWith(context, donor, {filler}) &&
               !census.memory().AllCopiesFitApartWithSlack()) {
      return three;
    }
  }
  return std::nullopt;
}

bool MayBeAHub(const Context& context, const Tablet& tablet, NodeId member) {
  return context.FitnessOf(member.server).is_reachable &&
         !IsCutOffFromThePast(context, tablet, member);
}

std::optional<Nodes> ChooseMembers(const Context& context, const Placement& placement,
                                   const Tablet& tablet) {
  const std::optional<Nodes> linked = ChooseLinkedMembers(context, placement, tablet);
  const std::optional<Nodes> around = AroundAHub(context, tablet);
  const auto stays = [&](NodeId node) { return Stays(context, node); };
  const bool all_stay = around && std::ranges::all_of(*around, stays);
  // A recruit that must give up its room to serve grants the memory only after a wait, and one that
  // has failed to complete its copy may fit by the figures. BackToADonor() would take either's seat
  // away again, and it and the donor would take turns for as long as the link is broken.
  const auto lacks_room = [&](NodeId recruit) {
    const MemoryAccount& memory = placement.census().memory();
    return NodeOn(tablet.partial_donors, recruit.server) ||
           memory.RoomAfter(recruit.server, tablet.slots) < 0 ||
           !memory.WouldAccept(recruit.server, tablet.slots, kCopies - 1);
  };
  const bool hub_is_better =
      all_stay && (!linked || IsOnFewerMachines(context, *linked, *around) ||
                   std::ranges::any_of(NotIn(tablet.members, *linked), lacks_room));
  std::optional<Nodes> best = hub_is_better ? around : linked;
  if (!context.detector.IsAnyBroken()) return best;
  const bool may_do = best && !MustAwaitAHub(context, tablet, *best);
  // After a stall no hub is tried while there is another way.
  if (may_do && (context.map().CountMachines(*best) >= kCopies || IsOverdue(context, tablet))) {
    return best;
  }
  if (auto apart = ApartAroundAHub(context, placement, tablet)) return apart;
  // A leaver that has no heir keeps its seat, and its machine, beside a broken link too.
  const auto is_missed = [&](NodeId node) { return LackTheMachineOf(context, *best, node.server); };
  if (best && around && std::ranges::any_of(*around, is_missed) &&
      !MustAwaitAHub(context, tablet, *around)) {
    return around;
  }
  if (may_do) return best;
  return RecruitAroundAHub(context, placement, tablet, [&](const Nodes& three) {
    return MustAwaitAHub(context, tablet, three) ? std::nullopt : FindHub(context, tablet, three);
  });
}

std::optional<Nodes> ChooseMembersAfterLoss(const Context& context, const Placement& placement,
                                            const Tablet& tablet) {
  Nodes holders = WhereItWas(context, tablet);
  if (context.map().CountCompleteCopies(tablet) > 0 || holders.empty()) {
    return ChooseMembers(context, placement, tablet);
  }
  for (NodeId& holder : holders) holder = NodeOn(tablet.members, holder.server).value_or(holder);
  holders = OwnedBy(ChooseOwner(context, placement.census(), tablet, holders), holders);
  const auto members = placement.Complete(tablet, tablet.slots, holders, Placement::Need::kVital);
  return members ? members : ChooseMembers(context, placement, tablet);
}

Nodes KeptApart(const Context& context, const Placement& placement, const Tablet& tablet,
                Nodes chosen) {
  if (tablet.members.size() <= kCopies) return chosen;
  const Nodes complete = NotIn(tablet.filling, tablet.members);
  const auto count_complete = [&](const Nodes& nodes) {
    return std::min(kCopies - 1, nodes.size() - NotIn(complete, nodes).size());
  };
  for (size_t seat = kCopies; seat-- > 0;) {
    const bool lacks_a_machine = IsOnFewerMachines(context, chosen, tablet.members);
    if (!lacks_a_machine && CountZones(context, chosen) >= CountZones(context, tablet.members)) {
      break;
    }
    Nodes others = Without(chosen, chosen[seat]);
    if (seat == 0) {
      if (Includes(complete, chosen.front())) break;
      std::ranges::stable_partition(others, [&](NodeId node) { return Includes(complete, node); });
    }
    const auto take_if_better = [&](const Nodes& nodes) {
      const bool is_better = lacks_a_machine ? IsOnFewerMachines(context, chosen, nodes) &&
                                                   count_complete(nodes) >= count_complete(chosen)
                                             : GainsAZoneForFree(context, tablet, chosen, nodes);
      if (is_better && !context.detector.AnyBroken(nodes)) chosen = nodes;
    };
    for (const NodeId spare : NotIn(chosen, tablet.members)) {
      if (!context.FitnessOf(spare.server).MayJoin()) continue;
      Nodes joined = others;
      joined.push_back(spare);
      take_if_better(joined);
    }
    if (const std::optional<Nodes> recruited = placement.Complete(
            tablet, tablet.slots, others, Placement::Need::kOptional, tablet.members)) {
      take_if_better(*recruited);
    }
  }
  return chosen;
}

Nodes KeptWithout(const Context& context, const Census& census, const Tablet& tablet,
                  NodeId member) {
  Nodes kept = Without(tablet.members, member);
  kept = OwnedBy(ChooseOwner(context, census, tablet, kept), kept);
  kept.resize(std::min(kept.size(), kCopies));
  return kept;
}

}  // namespace gimbal::coordination
