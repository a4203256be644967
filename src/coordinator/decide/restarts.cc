#include "coordinator/decide/restarts.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/marks.h"
#include "coordinator/decide/holders.h"
#include "coordinator/decide/operations.h"
#include "coordinator/decide/placement.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/refusal.h"
#include "disk/horizons.h"

namespace gimbal::coordination {
namespace {

using Heirs = std::map<NodeId, NodeId>;

// From its start. One that then finds no room must not be seated again and again.
constexpr Duration kSeatedWithin = 1s;
// A fill that the crash has cut short leaves scattered slots, which are not worth a tablet each.
constexpr size_t kPartsMax = 8;

std::string WhyCannotSave(const Context& context, ServerId id) {
  if (!context.reports.Hears(id)) return "is not heard";
  for (const Reports::Shard& shard : context.reports.Find(id)->shards) {
    if (shard.report.disk.state == DiskState::kNone) return "has no --data-dir";
    if (!shard.report.disk.trouble.empty()) return "says that " + shard.report.disk.trouble;
  }
  return "";
}

// A server that is called down may only be paused or cut off, with writes that no disk has yet.
absl::Status CheckThatItIsInReach(const Context& context, const Tablet& tablet) {
  const bool may_be_lost =
      context.MayBeLost(tablet) && !Planted("shutdown.trusts_members_that_fill");
  if (!context.IsUnavailable(tablet) && !may_be_lost) return absl::OkStatus();
  Nodes holders = tablet.members;
  holders.insert(holders.end(), tablet.donors.begin(), tablet.donors.end());
  for (const Membership& earlier : tablet.history) {
    holders.insert(holders.end(), earlier.members.begin(), earlier.members.end());
  }
  for (const NodeId holder : holders) {
    const ServerInfo* server = context.map().FindServer(holder.server);
    if (server == nullptr || context.map().IsLive(server->id) || context.HasSaved(server->id))
      continue;
    return Refusal(
        "slots {}-{} are only on servers that are out of reach, such as {}, so they may not be "
        "saved; bring those back, or stop the rest by --force",
        tablet.slots.first, tablet.slots.last, server->name);
  }
  return absl::OkStatus();
}

Heirs FindHeirs(const Context& context) {
  Heirs heirs;
  for (const auto& [id, server] : context.reports.servers()) {
    for (uint16_t shard = 0; shard < server.shards.size(); ++shard) {
      for (const ServerId earlier : server.shards[shard].report.disk.heir_of) {
        const ServerInfo* known = context.map().FindServer(earlier);
        if (known != nullptr && known->state == ServerState::kDown && context.map().IsLive(id)) {
          heirs[{earlier, shard}] = {id, shard};
        }
      }
    }
  }
  return heirs;
}

// Donors may include two shards of one server, and members may not.
enum class Twins { kBarred, kAllowed };

bool Substitute(const Heirs& heirs, Nodes& nodes, Twins twins = Twins::kBarred) {
  bool any = false;
  for (NodeId& node : nodes) {
    const auto heir = heirs.find(node);
    if (heir == heirs.end() || Includes(nodes, heir->second)) continue;
    if (twins == Twins::kBarred && NodeOn(nodes, heir->second.server)) continue;
    node = heir->second;
    any = true;
  }
  return any;
}

// Otherwise a loaded copy may have the only saved ones of its writes.
bool HasACompleteMemberThatSaves(const Context& context, const Tablet& tablet) {
  return std::ranges::any_of(NotIn(tablet.filling, tablet.members), [&](NodeId member) {
    const Report* report = context.reports.Latest(member);
    return report != nullptr &&
           (report->disk.trouble.empty() || Planted("disk.frees_beside_hung_disks"));
  });
}

// Members that are all filling have yet to find out whether their donors have the slots. After a
// power cut they seem sound for a moment, so they must have been heard well after `since`.
bool IsServed(const Context& context, const Tablet& tablet, Instant since) {
  const bool any_complete =
      HasACompleteMemberThatSaves(context, tablet) || Planted("disk.frees_what_a_recovery_needs");
  return any_complete && context.IsSound(tablet) && !context.IsUnavailable(tablet) &&
         std::ranges::all_of(tablet.members, [&](NodeId member) {
           return context.reports.Hears(member.server) &&
                  (context.reports.HeardAt(member.server) > since + kReportInterval ||
                   Planted("disk.frees_on_the_word_of_the_dead"));
         });
}

// False too if it has loaded nothing.
bool AreLoadedCopiesServed(const Context& context, const Reports::Server& server) {
  const auto is_served = [&](const Tablet& tablet) {
    return IsServed(context, tablet, server.steady_since);
  };
  bool holds_any = false;
  for (const Reports::Shard& shard : server.shards) {
    for (const Holding& holding : shard.report.disk.holdings) {
      if (!std::ranges::all_of(context.map().Overlapping(holding.slots), is_served)) return false;
      holds_any = true;
    }
  }
  return holds_any;
}

// The members once `holder` has the seat of a backup, if that leaves the copies no less apart.
// Recruits come last, and unlike those that stayed they cannot tell what has changed.
std::optional<Nodes> WithASeatFor(const Context& context, const Tablet& tablet, NodeId holder) {
  std::optional<Nodes> best;
  for (const NodeId backup : tablet.members | std::views::drop(1)) {
    const Nodes members = Replacing(backup, holder, tablet.members);
    if (Crowding(context, members) <= Crowding(context, best.value_or(tablet.members)) &&
        !context.detector.AnyBroken(members)) {
      best = members;
    }
  }
  return best;
}

// A server that is back after its tablets were repaired is about to be filled again, by the
// balancer or to part copies that share a machine. It needs only the changes to what it has loaded.
void SeatWithItsLoadedCopies(const Context& context, ServerId id) {
  const ClusterMap& map = context.map();
  if (!HolderOn(context, id, kAllSlots) || !context.FitnessOf(id).IsSound()) return;
  std::vector<Tablet> changed;
  for (const Tablet& tablet : map.tablets()) {
    if (NodeOn(AllInTheLog(tablet), id) || !context.IsAtRest(tablet)) continue;
    if (map.tablets().size() + changed.size() >= TabletsMax(map) * 7 / 8) break;
    // It may have been merged meanwhile. Other parts may follow in a later round.
    for (const auto& [node, holding, saved_at] : HoldersOn(context, id, tablet.slots)) {
      const std::optional<Nodes> members = WithASeatFor(context, tablet, node);
      if (!members || !holding.complete || holding.slots.Size() * kPartsMax < tablet.slots.Size() ||
          context.clock.WallNow() - saved_at > kChangesAreKeptFor / 1ms ||
          !(map.balancer_on() || IsOnFewerMachines(context, tablet.members, *members))) {
        continue;
      }
      const Tablet part = WithReturned(node, Propose(tablet, holding.slots, *members));
      std::ranges::move(WithRemainders(tablet, {part}), std::back_inserter(changed));
      break;
    }
  }
  if (changed.empty()) return;
  Mark("coordinator.seated_a_latecomer");
  context.events.Add("repair", "{} is back, and takes seats where it still has copies",
                     context.Server(id).name);
  context.operations->Write(
      {std::move(changed), Urgency::kOptional, Cause::kRepair, "a server is back"});
}

}  // namespace

absl::Status ShutDown(const Context& context, bool force) {
  for (const Tablet& tablet : context.map().tablets()) {
    if (absl::Status reach = CheckThatItIsInReach(context, tablet); !reach.ok() && !force)
      return reach;
  }
  std::vector<ServerInfo> running;
  for (const auto& [id, server] : context.map().servers()) {
    if (server.state == ServerState::kDown || server.state == ServerState::kStopping) continue;
    if (const std::string why = WhyCannotSave(context, id); !why.empty() && !force) {
      return Refusal("{} {}, so its data may not be saved; --force stops it anyway", server.name,
                     why);
    }
    running.push_back(server);
  }
  for (ServerInfo& server : running) {
    server.state = ServerState::kStopping;
    context.draft.PutServer(server);
    context.events.Add("server", "{} is stopping: an operator asked", server.name);
  }
  return absl::OkStatus();
}

void SeatHeirs(const Context& context) {
  const Heirs heirs = FindHeirs(context);
  if (heirs.empty()) return;
  std::vector<Tablet> changed;
  for (const Tablet& tablet : context.map().tablets()) {
    Tablet seated = tablet;
    Nodes in_log = AllInTheLog(tablet);
    bool needs_epoch = Substitute(heirs, in_log);
    seated.members.assign(in_log.begin(), in_log.begin() + tablet.members.size());
    seated.log_members = NotIn(seated.members, in_log);
    for (Membership& earlier : seated.history) needs_epoch |= Substitute(heirs, earlier.members);
    Substitute(heirs, seated.filling);
    Substitute(heirs, seated.absentees);
    Substitute(heirs, seated.returned);
    Substitute(heirs, seated.partial_donors, Twins::kAllowed);
    const bool has_new_donor = Substitute(heirs, seated.donors, Twins::kAllowed);
    if (needs_epoch && HasEpochsLeft(tablet)) {
      Mark("coordinator.seated_an_heir");
      changed.push_back(Propose(seated, tablet.slots, BestThree(context.map(), seated.members)));
    } else if (has_new_donor && !needs_epoch) {
      changed.push_back(std::move(seated));
    }
  }
  if (changed.empty()) return;
  context.events.Add("repair", "{} tablets take back servers that stopped cleanly", changed.size());
  context.operations->Write(
      {std::move(changed), Urgency::kVital, Cause::kRepair, "a server was restarted"});
}

void ReleaseLoadedCopies(const Context& context) {
  const ClusterMap& map = context.map();
  if (map.tablets().empty()) return;
  for (const auto& [id, server] : context.reports.servers()) {
    if (!map.IsLive(id) || context.Server(id).may_free_loaded) continue;
    if (context.clock.Now() - server.steady_since < kSeatedWithin)
      SeatWithItsLoadedCopies(context, id);
    if (!AreLoadedCopiesServed(context, server)) continue;
    ServerInfo released = context.Server(id);
    released.may_free_loaded = true;
    context.draft.PutServer(released);
  }
}

}  // namespace gimbal::coordination
