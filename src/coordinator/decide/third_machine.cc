#include "coordinator/decide/third_machine.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/marks.h"
#include "coordinator/decide/machine_cuts.h"
#include "coordinator/decide/operations.h"
#include "coordinator/decide/placement.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/succession.h"

namespace gimbal::coordination {
namespace {

// A log member's records and tombstones have no other bound. This one leaves the server's other
// tablets room to serve.
constexpr double kFullnessForTheLog = 0.95;
// Dropping a log member frees the very room that it lacked, and each return would take an epoch.
constexpr Duration kRefusalMin = 1s;

// The servers that are up, which leaves out those that drain. None unless they are on three
// machines or more, and some of them share one.
Servers ServersIfCopiesCanShare(const ClusterMap& map) {
  Servers up;
  std::set<std::string_view> hosts;
  size_t live = 0;
  for (const auto& [id, server] : map.servers()) {
    live += map.IsLive(id) ? 1 : 0;
    if (server.state != ServerState::kUp) continue;
    up.push_back(&server);
    hosts.insert(server.host);
  }
  return hosts.size() >= kCopies && hosts.size() < live ? up : Servers();
}

bool HasCopyOn(const Context& context, const Tablet& tablet, std::string_view host) {
  return std::ranges::any_of(tablet.members,
                             [&](NodeId node) { return context.Server(node.server).host == host; });
}

// False if it has not reported yet.
bool WouldExceed(const Context& context, ServerId id, double fullness, uint64_t more = 0) {
  const Reports::Server* heard = context.reports.Find(id);
  return heard != nullptr && static_cast<double>(heard->memory_committed + more) >
                                 fullness * static_cast<double>(context.Server(id).memory_budget);
}

Tablet ProposeLogMembers(const Tablet& old, const Nodes& members, const Nodes& wanted) {
  const Nodes dropped = NotIn(old.donors, NotIn(wanted, old.log_members));
  // A tablet with donors cannot wait for a wave.
  Tablet next = members != old.members || (old.IsQueued() && !dropped.empty())
                    ? Propose(old, old.slots, members)
                    : CarryOn(old, old.slots);
  next.log_members = wanted;
  for (const NodeId node : dropped) AddDonor(next, node, /*is_partial=*/true);
  return next;
}

Nodes CompleteBackupsFirst(const Tablet& tablet) {
  Nodes members = tablet.members;
  std::stable_partition(members.begin() + 1, members.end(),
                        [&](NodeId member) { return !Includes(tablet.filling, member); });
  return members;
}

class ThirdMachines {
 public:
  ThirdMachines(const Context& context, const Roster& roster) : context_(context), roster_(roster) {
    for (const ServerInfo* server : up_) {
      for (const ServerId peer : context.detector.CutOffFrom(server->id)) {
        if (!context.map().IsLive(peer)) continue;
        broken_.emplace(server->id, context.Server(peer).host);
      }
    }
  }

  // A log member adds only one machine. So if all the copies are on one, a backup goes to a second.
  std::optional<Tablet> Spread(const Tablet& tablet) {
    if (up_.empty() || context_.map().CountMachines(tablet.members) > 1 || !MayGetAnEpoch(tablet)) {
      return {};
    }
    hub_.reset();
    Servers others = ServersThatAddAMachine(tablet);
    Census& census = placement().census();
    std::erase_if(others, [&](const ServerInfo* server) {
      return MayBeGone(server->id) || context_.reports.Find(server->id) == nullptr ||
             census.memory().RoomAfter(server->id, tablet.slots) < 0;
    });
    Nodes members = CompleteBackupsFirst(tablet);
    members.resize(kCopies - 1);
    const std::optional<ServerId> second = placement().BestOf(others, tablet, members);
    if (!second) return {};
    members.push_back(placement().BackupShard(*second, tablet));
    Tablet next = Propose(tablet, tablet.slots, members);
    census.Remove(tablet);
    census.Add(next);
    return next;
  }

  // The tablet as it must be, if it is not.
  std::optional<Tablet> Correct(const Tablet& tablet) {
    Servers others = ServersInReach(tablet);
    if (others.empty() && tablet.log_members.empty() && !tablet.third_machine_is_full) return {};
    bool is_full = !others.empty() && MustRefuse(tablet, others);
    std::erase_if(others, [&](const ServerInfo* server) { return MayBeGone(server->id); });
    is_full |= LacksTwoMachines(tablet, others) && MayServe(tablet);
    const Nodes wanted = !MayGetAnEpoch(tablet) ? tablet.log_members
                         : is_full              ? Nodes()
                                                : ChooseLogMembers(tablet, others);
    // The invariant itself, whatever has kept the seat empty.
    is_full |= !others.empty() && wanted.empty() && MayServe(tablet);
    const Nodes members = hub_ && hub_ != tablet.Owner() && !wanted.empty() && MayGetAnEpoch(tablet)
                              ? BestThree(context_.map(), OwnedBy(*hub_, tablet.members))
                              : tablet.members;
    const bool is_right = wanted == tablet.log_members && members == tablet.members;
    if (is_right && is_full == tablet.third_machine_is_full) return {};
    Tablet next = is_right ? tablet : ProposeLogMembers(tablet, members, wanted);
    next.third_machine_is_full = is_full;
    return next;
  }

 private:
  // Two broken links to one machine stand for all: trying each would stop the writes each time. A
  // hub is tried beside a known cut, so there one is enough.
  bool IsCutOff(ServerId id, const Tablet& tablet) const {
    if (hub_) {
      return context_.detector.IsBroken(id, hub_->server) ||
             cuts_.AreApart(context_.Server(id).host, context_.Server(hub_->server).host);
    }
    return std::ranges::any_of(tablet.members, [&](NodeId member) {
      return context_.detector.IsBroken(id, member.server) ||
             broken_.count({id, context_.Server(member.server).host}) > 1;
    });
  }

  // Of those that add a machine, the ones that reach every member. Failing any, those that reach a
  // member which can be the hub, and so must be the owner.
  Servers ServersInReach(const Tablet& tablet) {
    hub_.reset();
    Servers others = ServersThatAddAMachine(tablet);
    if (!others.empty() || up_.empty() || context_.map().CountMachines(tablet.members) >= kCopies) {
      return others;
    }
    for (const NodeId member : CompleteBackupsFirst(tablet)) {
      if (!MayBeAHub(context_, tablet, member) ||
          !context_.detector.Reaches(member.server, tablet.members)) {
        continue;
      }
      hub_ = member;
      others = ServersThatAddAMachine(tablet);
      if (!others.empty()) return others;
    }
    hub_.reset();
    return {};
  }

  // None if it is on three.
  Servers ServersThatAddAMachine(const Tablet& tablet) const {
    if (up_.empty() || context_.map().CountMachines(tablet.members) >= kCopies) return {};
    Servers others = up_;
    std::erase_if(others, [&](const ServerInfo* server) {
      return HasCopyOn(context_, tablet, server->host) || IsCutOff(server->id, tablet);
    });
    return others;
  }

  // It is on one, although one of `others` and a server that either reaches would make three.
  bool LacksTwoMachines(const Tablet& tablet, const Servers& others) const {
    if (others.empty() || context_.map().CountMachines(tablet.members) > 1) return false;
    const std::string& first = context_.Server(tablet.Owner().server).host;
    return std::ranges::any_of(others, [&](const ServerInfo* second) {
      return std::ranges::any_of(up_, [&](const ServerInfo* third) {
        return third->host != first && third->host != second->host && !MayBeGone(third->id) &&
               !(cuts_.AreApart(third->host, first) && cuts_.AreApart(third->host, second->host));
      });
    });
  }

  // Any other acknowledges nothing until a repair or a recovery has given it an epoch.
  bool MayServe(const Tablet& tablet) const {
    const auto runs = [&](NodeId member) { return context_.IsRunning(member.server); };
    return !tablet.frozen && std::ranges::all_of(tablet.members, runs);
  }
  bool MayGetAnEpoch(const Tablet& tablet) const {
    return HasEpochsLeft(tablet) && MayServe(tablet);
  }

  // It has fallen silent and awaits its verdict, or has never been reached. A seat for it would
  // stop the writes. One that only the coordinator fails to hear or to dial is not gone.
  bool MayBeGone(ServerId id) const {
    const FailureDetector& detector = context_.detector;
    if (detector.addresses().IsUnreachableNewcomer(id)) return true;
    if (context_.reports.Hears(id)) return context_.FitnessOf(id).contact == Contact::kSilent;
    return detector.IsAccused(id) || detector.VerdictOn(id) != ServerVerdict::kUp ||
           context_.reports.Unheard(id) <= kUnwitnessedTimeout;
  }

  bool AwaitsARestart(const Tablet& tablet) const {
    return std::ranges::any_of(context_.map().servers(), [&](const auto& entry) {
      return roster_.IsRestarting(entry.first) && !HasCopyOn(context_, tablet, entry.second.host);
    });
  }

  // It asks for as much room as an ordinary copy needs. A tablet that has that is about to be
  // parted, whereas one that would only just fit may never be.
  bool MustRefuse(const Tablet& tablet, const Servers& others) {
    if (tablet.third_machine_is_full && context_.draft.Age(tablet) < kRefusalMin) return true;
    for (const NodeId seated : tablet.log_members) {
      // Once seated it no longer reports the copy that it holds, and so seems to lack room for it.
      if (Includes(tablet.donors, seated) && MayTakeTheLog(seated.server, tablet)) return false;
    }
    bool all_have_reported = true;
    bool the_log_fits = false;
    for (const ServerInfo* server : others) {
      if (context_.reports.Find(server->id) == nullptr) {
        all_have_reported = false;
      } else if (memory().RoomAfter(server->id, tablet.slots) >= 0) {
        return false;
      }
      the_log_fits |= !WouldExceed(context_, server->id, kFullnessForTheLog);
    }
    // A new coordinator goes by the word of the last until it has the figures.
    return tablet.third_machine_is_full ||
           (all_have_reported && !(the_log_fits && AwaitsARestart(tablet)));
  }

  bool MayTakeTheLog(ServerId id, const Tablet& tablet) const {
    return context_.Server(id).state == ServerState::kUp && !IsCutOff(id, tablet) &&
           !WouldExceed(context_, id, kFullnessForTheLog);
  }

  Nodes ChooseLogMembers(const Tablet& tablet, Servers others) {
    if (Planted("coordinator.seats_no_log_member")) return {};
    const bool is_apart = context_.map().CountMachines(tablet.members) >= kCopies;
    for (const NodeId seated : tablet.log_members) {
      // It has the third machine's only copy of some writes until the new one there is complete.
      const bool is_needed =
          is_apart ? !tablet.IsSettled()
                   : !HasCopyOn(context_, tablet, context_.Server(seated.server).host);
      if (is_needed && MayTakeTheLog(seated.server, tablet)) return {seated};
    }
    std::erase_if(others,
                  [&](const ServerInfo* server) { return !MayTakeTheLog(server->id, tablet); });
    if (others.empty()) return {};
    const ServerId best =
        std::ranges::min(others, {}, [&](const ServerInfo* server) {
          const Fitness fitness = context_.FitnessOf(server->id);
          return std::tuple(!fitness.is_willing, fitness.contact > Contact::kSteady,
                            fitness.pace == Pace::kLimping,
                            given_[server->id] - memory().Room(server->id));
        })->id;
    given_[best] += memory().SizeOf(tablet.slots);
    Mark("coordinator.seated_a_log_member");
    return {placement().BackupShard(best, tablet)};
  }

  Placement& placement() { return placement_ ? *placement_ : placement_.emplace(context_); }
  const MemoryAccount& memory() { return memory_ ? *memory_ : memory_.emplace(context_); }

  const Context& context_;
  const Roster& roster_;
  const Servers up_ = ServersIfCopiesCanShare(context_.map());
  // For each broken link of a server, the host at its other end.
  std::multiset<std::pair<ServerId, std::string_view>> broken_;
  const MachineCuts cuts_{context_, up_};
  // Of the tablet that is being corrected, if its log member can reach no other member.
  std::optional<NodeId> hub_;
  // The sizes of the tablets whose logs it has just been given.
  std::map<ServerId, double> given_;
  // Most rounds need neither.
  std::optional<MemoryAccount> memory_;
  std::optional<Placement> placement_;
};

}  // namespace

void KeepWritesOnThreeMachines(const Context& context, const Roster& roster) {
  ThirdMachines machines(context, roster);
  Change spread{{}, Urgency::kVital, Cause::kRepair, "all its copies were on one machine"};
  for (const Tablet& old : context.map().tablets()) {
    if (std::optional<Tablet> next = machines.Spread(old))
      spread.tablets.push_back(*std::move(next));
  }
  if (!spread.tablets.empty()) {
    context.events.Add("repair", "{} tablets on one machine send a copy to a second",
                       spread.tablets.size());
  }
  context.operations->Write(std::move(spread));

  // Only a repair may take a tablet from its move.
  Change carried_on{.urgency = Urgency::kVital};
  Change taken{{}, Urgency::kVital, Cause::kRepair, "its member on a third machine had to go"};
  size_t refusing = 0;
  size_t seated = 0;
  for (const Tablet& old : context.map().tablets()) {
    std::optional<Tablet> next = machines.Correct(old);
    if (!next) continue;
    refusing += next->third_machine_is_full && !old.third_machine_is_full ? 1 : 0;
    seated += NotIn(old.log_members, next->log_members).size();
    (next->cause == old.cause ? carried_on : taken).tablets.push_back(*std::move(next));
  }
  if (refusing > 0) {
    context.events.Add("repair", "{} tablets refuse writes: no third machine has room for them",
                       refusing);
  }
  if (seated > 0) {
    context.events.Add("repair", "{} tablets on two machines send their new writes to a third",
                       seated);
  }
  context.operations->Write(std::move(carried_on));
  context.operations->Write(std::move(taken));
}

bool CouldBeParted(const Context& context, const Tablet& tablet) {
  return !tablet.log_members.empty() &&
         context.map().CountMachines(FinalMembers(tablet)) < kCopies &&
         context.reports.Hears(tablet.log_members.front().server) &&
         !WouldExceed(context, tablet.log_members.front().server, kFullnessForAnyCopy,
                      context.load.Of(tablet.slots).memory_bytes);
}

}  // namespace gimbal::coordination
