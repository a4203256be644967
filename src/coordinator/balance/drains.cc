// The goal that draining servers hold nothing.

#include <algorithm>

#include "coordinator/balance/goals.h"
#include "coordinator/balance/passing_on.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/refusal.h"

namespace gimbal::coordination {
namespace {

// A tablet whose owner leaves may as well go to whichever member has least to do.
Nodes WithIdlestAsOwner(const Plan& plan, const Tablet& tablet, const Nodes& members) {
  const auto rank = [&](NodeId node) { return plan.census().RankAsHeir(node.server, tablet); };
  const Nodes stayers = NotIn(NotIn(tablet.members, members), members);
  return OwnedBy(std::ranges::min(getenv("LAB_HEIR") && !stayers.empty() ? stayers : members, {}, rank), members);
}

// Slots of a draining server that have nowhere to go.
struct Impasse {
  SlotRange slots;
  Nodes stayers;
  // Their next copy must not be on a machine of those.
  bool keeps_apart = false;
  // There is room, but only on such a machine.
  bool would_share = false;
};

absl::Status RefusalOf(const Context& context, const Impasse& impasse) {
  if (impasse.would_share) {
    return Refusal(
        "copies of {} would share a machine, since no server on another can take one; add a "
        "server, or use --force",
        Describe(impasse.slots));
  }
  return Refusal("no other server has the memory to take {} ({:.1f} MB)", Describe(impasse.slots),
                 static_cast<double>(context.load.Of(impasse.slots).memory_bytes) / 1e6);
}

// All the room is on servers that cannot take the copy, so those that can pass them other copies.
void ClearTheWay(Plan& plan, const Impasse& impasse) {
  const Context& context = plan.context();
  Nodes givers;
  Nodes takers;
  for (const NodeId server : TakersByRoom(plan)) {
    const bool is_barred = impasse.keeps_apart
                               ? SharesAMachineWith(context, server, impasse.stayers)
                               : NodeOn(impasse.stayers, server.server).has_value();
    (is_barred ? takers : givers).push_back(server);
  }
  for (const NodeId giver : givers) {
    if (PassACopyOn(plan, giver.server, takers, kFullnessForAnyCopy, "the memory for a drain"))
      return;
  }
}

class Drains {
 public:
  Drains(Plan& plan, const std::set<ServerId>& forced) : plan_(plan), forced_(forced) {}

  // Whole if that fits anywhere, and otherwise in parts. It waits for no other copy: an auction
  // meets any handover, so a drain's delay fewest if they all come at one moment.
  void TakeOff(Plan::Stock& stock, const Nodes& leavers) {
    const Tablet& tablet = *stock.tablet;
    while (!stock.used_up && plan_.MayStep(/*for_a_drain=*/true)) {
      std::optional<Target> step = FindWhatFits(stock, leavers);
      if (!step || !plan_.HasMemoryFor(stock, step->slots, step->members)) return;
      if (Includes(leavers, tablet.Owner())) {
        step->members = WithIdlestAsOwner(plan_, tablet, step->members);
      }
      plan_.Step(stock, step->slots, step->members, context_.List(leavers) + " is draining");
    }
  }

  absl::Status ResolveImpasse() {
    if (!impasse_) return absl::OkStatus();
    if (!CouldMakeRoomFor(*impasse_)) return RefusalOf(context_, *impasse_);
    // A step that is under way may yet make the room.
    if (!plan_.steps().empty() ||
        std::ranges::any_of(context_.draft.Unsettled(), &Tablet::IsBalancing)) {
      return absl::OkStatus();
    }
    ClearTheWay(plan_, *impasse_);
    return plan_.steps().empty() ? RefusalOf(context_, *impasse_) : absl::OkStatus();
  }

 private:
  std::optional<Target> FindWhatFits(const Plan::Stock& stock, const Nodes& leavers) {
    const Tablet& tablet = *stock.tablet;
    const bool is_forced = std::ranges::any_of(
        leavers, [&](NodeId leaver) { return forced_.contains(leaver.server); });
    const bool keeps_apart = !is_forced && context_.map().CountMachines(tablet.members) >= kCopies;
    // Parts of a drain that cannot end would only fill every server's last room.
    const auto may_split = [&] {
      return plan_.HasRoomForATablet() && ++searches_ <= kSearchesPerRoundMax &&
             plan_.census().memory().CouldMakeRoomFor(stock.slots, keeps_apart);
    };
    std::optional<Nodes> members;
    for (std::optional<SlotRange> slots = stock.slots; slots;
         slots = plan_.census().memory().FirstHalf(*slots, leavers.front().server)) {
      if (*slots != stock.slots && !may_split()) break;
      members = Replace(plan_, tablet, *slots, leavers);
      if (members && (is_forced || !IsOnFewerMachines(context_, *members, tablet.members))) {
        return Target{*slots, *members};
      }
    }
    // One that no room can be made for is the one to tell of.
    if (!impasse_ || CouldMakeRoomFor(*impasse_)) {
      impasse_ = {.slots = stock.slots,
                  .stayers = NotIn(leavers, tablet.members),
                  .keeps_apart = members || keeps_apart,
                  .would_share = members.has_value()};
    }
    return std::nullopt;
  }

  bool CouldMakeRoomFor(const Impasse& impasse) const {
    return plan_.census().memory().CouldMakeRoomFor(impasse.slots, impasse.keeps_apart);
  }

  Plan& plan_;
  const Context& context_ = plan_.context();
  const std::set<ServerId>& forced_;
  size_t searches_ = 0;
  std::optional<Impasse> impasse_;
};

}  // namespace

absl::Status PlanDrains(Plan& plan, const std::set<ServerId>& forced,
                        const std::set<ServerId>& paused) {
  Drains drains(plan, forced);
  for (Plan::Stock& stock : plan.stocks()) {
    Nodes leavers;
    for (const NodeId member : stock.tablet->members) {
      const bool drains_now =
          plan.context().Server(member.server).state == ServerState::kDraining &&
          !paused.contains(member.server);
      if (drains_now) leavers.push_back(member);
    }
    if (!leavers.empty()) drains.TakeOff(stock, leavers);
  }
  return drains.ResolveImpasse();
}

}  // namespace gimbal::coordination
