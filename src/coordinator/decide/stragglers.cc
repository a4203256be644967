#include "coordinator/decide/stragglers.h"

#include <algorithm>
#include <array>

#include "coordinator/decide/proposal.h"
#include "wire/timing.h"

namespace gimbal::coordination {
namespace {

// The tablet serves meanwhile, so there is time to be sure.
constexpr Duration kStuckFor = 2s;
// Sooner than the filler would give up its room to serve (see FillReservations).
constexpr Duration kOutOfMemoryFor = 1s;
// A tablet that has changed its members several times rests for longer. The servers' reports then
// show the last change, and a copy is not passed to and fro between two that are nearly full.
constexpr Duration kRestAfterSeveralEpochs = 1750ms;
// How often room is looked for again while there is none.
constexpr Duration kRetryInterval = 500ms;

// A new filler begins again, which pays only for a long copy.
constexpr Duration kSlowAfter = kAbsenteeWait + 2s;
constexpr uint64_t kSlowBytesMin = 32'000'000;
constexpr size_t kSlowSlotsMin = 4;

// The two fillers of a last copy take over each other's halves by themselves.
bool HasOneRecruit(const Context& context, const Tablet& tablet) {
  return tablet.filling.size() == 1 && tablet.stand_ins.empty() && tablet.returned.empty() &&
         context.map().IsRestoring(tablet);
}

// The operator has named its target, and nothing else waits for it.
bool IsOnlyAnOperatorsConcern(const Context& context, const Tablet& tablet) {
  const auto is_up = [&](NodeId node) {
    return context.Server(node.server).state == ServerState::kUp;
  };
  return tablet.cause == Cause::kOperator && std::ranges::all_of(tablet.members, is_up) &&
         std::ranges::all_of(tablet.donors, is_up);
}

}  // namespace

const char* Describe(Straggler::Cause cause) {
  constexpr std::array kInOrder = {
      " cannot be heard to say that it is complete", " has run out of memory",
      " gets none of the data that it asks for", " copies far more slowly than the others"};
  return kInOrder.at(static_cast<size_t>(cause));
}

bool IsAsWellPlaced(const Context& context, const Placement& placement, const Tablet& old,
                    const Tablet& next) {
  const auto has_room = [&](NodeId recruit) {
    return placement.census().memory().RoomAfter(recruit.server, next.slots) >= 0;
  };
  return Crowding(context, next.members) <= Crowding(context, old.members) &&
         std::ranges::all_of(NotIn(old.members, next.members), has_room);
}

std::vector<Straggler> Stragglers::Find() {
  WatchFillers();
  std::vector<Straggler> found;
  for (const Tablet& tablet : context_.draft.Unsettled()) {
    if (!context_.IsSound(tablet)) continue;
    if (const std::optional<NodeId> full = FindOutOfMemory(tablet)) {
      found.push_back({tablet, *full, Straggler::Cause::kOutOfMemory});
    } else if (context_.detector.paces().lacks_capacity()) {
      continue;  // Reports and data are then held up everywhere.
    } else if (const std::optional<NodeId> unheard = FindUnheard(tablet)) {
      found.push_back({tablet, *unheard, Straggler::Cause::kUnheard});
    } else if (const std::optional<NodeId> starved = FindWithoutData(tablet)) {
      found.push_back({tablet, *starved, Straggler::Cause::kGetsNoData});
    } else if (const std::optional<NodeId> slow = FindSlow(tablet)) {
      found.push_back({tablet, *slow, Straggler::Cause::kSlow});
    }
  }
  if (std::ranges::count(found, Straggler::Cause::kSlow, &Straggler::cause) > 0)
    repairers_at_first_ = 0;
  return found;
}

// Only when nothing else is awaited, and another member has been heard all along: the coordinator
// may be the one that is just coming back.
std::optional<NodeId> Stragglers::FindUnheard(const Tablet& tablet) const {
  const Reports& reports = context_.reports;
  std::optional<NodeId> unheard;
  bool in_touch = false;
  for (const NodeId member : tablet.members) {
    if (reports.Unheard(member.server) >= kStuckFor) {
      unheard = member;
    } else if (!reports.Hears(member.server) || Includes(tablet.filling, member)) {
      return std::nullopt;
    } else if (context_.clock.Now() - reports.Find(member.server)->steady_since >= kStuckFor) {
      in_touch = true;
    }
  }
  return in_touch ? unheard : std::nullopt;
}

// The fault may be the donors', and then no other filler does better. So each try lasts longer.
std::optional<NodeId> Stragglers::FindWithoutData(const Tablet& tablet) const {
  if (IsOnlyAnOperatorsConcern(context_, tablet)) return std::nullopt;
  const uint32_t tries =
      static_cast<uint32_t>(tablet.epoch) - static_cast<uint32_t>(tablet.settled);
  for (const NodeId filler : tablet.filling) {
    if (context_.reports.GetsNoData(filler) && !Includes(tablet.stand_ins, filler) &&
        context_.draft.TimeServed(tablet) >= tries * kPullsInVainMax) {
      return filler;
    }
  }
  return std::nullopt;
}

// Fillers get even portions. So once half have finished, a copy that is not a third done would take
// longer than beginning again.
std::optional<NodeId> Stragglers::FindSlow(const Tablet& tablet) const {
  if (2 * repairers_.size() > repairers_at_first_ || !HasOneRecruit(context_, tablet) ||
      context_.draft.TimeServed(tablet) < kSlowAfter ||
      context_.load.Of(tablet.slots).memory_bytes < kSlowBytesMin) {
    return std::nullopt;
  }
  const ReplicaStatus* status = context_.reports.StatusOf(tablet.filling.front(), tablet);
  const size_t most = std::max(kSlowSlotsMin, tablet.slots.Size() * 2 / 3);
  if (status == nullptr || status->slots_incomplete <= most) return std::nullopt;
  // One that gets nowhere, or is short of memory, waits for something. The other causes cover that.
  const ServerId id = tablet.filling.front().server;
  if (status->slots_incomplete == tablet.slots.Size() ||
      context_.reports.Find(id)->memory_used >
          kFullnessWithSlack * context_.Server(id).memory_budget) {
    return std::nullopt;
  }
  return tablet.filling.front();
}

void Stragglers::WatchFillers() {
  const std::set<ServerId> earlier = std::exchange(repairers_, {});
  for (const Tablet& tablet : context_.draft.Unsettled()) {
    if (HasOneRecruit(context_, tablet)) repairers_.insert(tablet.filling.front().server);
  }
  if (!std::ranges::includes(earlier, repairers_)) repairers_at_first_ = repairers_.size();

  const auto before = std::exchange(due_at_, {});
  for (const auto& [id, server] : context_.reports.servers()) {
    for (uint16_t shard = 0; shard < server.shards.size(); ++shard) {
      for (const CopySize& size : server.shards[shard].report.copy_sizes) {
        if (!size.lacks_memory) continue;
        const std::pair key(size.tablet, NodeId{id, shard});
        const auto known = before.find(key);
        due_at_[key] =
            known != before.end() ? known->second : context_.clock.Now() + kOutOfMemoryFor;
      }
    }
  }
}

std::optional<NodeId> Stragglers::FindOutOfMemory(const Tablet& tablet) {
  if (tablet.epoch > Next(tablet.settled) && context_.draft.Age(tablet) < kRestAfterSeveralEpochs) {
    return std::nullopt;
  }
  for (const NodeId filler : NotIn(tablet.stand_ins, tablet.filling)) {
    const auto due = due_at_.find({{tablet.slots, tablet.epoch}, filler});
    if (due == due_at_.end() || context_.clock.Now() < due->second) continue;
    due->second = context_.clock.Now() + kRetryInterval;
    return filler;
  }
  return std::nullopt;
}

}  // namespace gimbal::coordination
