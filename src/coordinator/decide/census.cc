#include "coordinator/decide/census.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// Data that is not there yet is expected to be even, and to bring the cluster up to this much. So
// a few megabytes under one hash tag do not make a new cluster look uneven.
constexpr double kBytesExpected = 32 * 1024 * 1024;
// Or to go on arriving for this long. So neither does a bulk load that has reached only some slots.
constexpr double kGrowthExpectedSeconds = 1800;
constexpr double kWeightOfASlotMin = 16;

// Requests a second. Lower rates are mostly chance, and hurt no shard.
constexpr double kBusyFrom = 200;
// Of the mean work of a shard.
constexpr double kOverloadedFrom = 2;

// Once one eats into its room to serve, only the data that is there counts.
bool AnyNearlyFull(const Context& context) {
  return std::ranges::any_of(context.Willing(), [&](const ServerInfo* server) {
    const Reports::Server* heard = context.reports.Find(server->id);
    return heard != nullptr && heard->memory_used > kFullnessForAnyCopy * server->memory_budget;
  });
}

double WeightOfASlot(const Context& context) {
  const Usage all = context.load.Of(kAllSlots);
  const double to_come = std::max(kBytesExpected - static_cast<double>(all.memory_bytes),
                                  AnyNearlyFull(context) ? 0 : all.growth * kGrowthExpectedSeconds);
  return std::max(kWeightOfASlotMin, to_come / kSlotCount);
}

}  // namespace

bool IsSameTeam(const Nodes& a, const Nodes& b) {
  return !a.empty() && !b.empty() && a.front() == b.front() && std::ranges::is_permutation(a, b);
}

bool AreInOneRange(const Nodes& a, const Nodes& b) {
  return a.front().server == b.front().server &&
         std::ranges::is_permutation(a, b, {}, &NodeId::server, &NodeId::server);
}

Census::Census(const Context& context)
    : context_(context), slot_weight_(WeightOfASlot(context)), memory_(context) {
  double budgets = 0;
  double shards = 0;
  for (const ServerInfo* server : context.Willing()) {
    budgets += server->memory_budget;
    shards += server->shards;
  }
  shards = std::max(1.0, shards);
  // Real requests replace the assumed ones gradually, so that no rate makes the work jump.
  const Traffic traffic = context.load.Of(kAllSlots).recurring;
  const double requests = traffic.reads + traffic.writes;
  if (requests > 0) work_of_a_request_ = WorkAtOwner(traffic) / requests;
  credence_ = std::clamp(requests / kBusyFrom - 1, 0.0, 1.0);
  assumed_work_of_a_slot_ = std::max(1.0, kBusyFrom * shards - credence_ * requests) / kSlotCount;
  total_ = BurdenOf(kAllSlots);
  work_of_a_shard_ = (total_.as_owner + (kCopies - 1) * total_.as_backup) / shards;
  weight_of_a_shard_ = kCopies * total_.weight / shards;
  mean_fullness_ = kCopies * total_.weight / std::max(1.0, budgets);

  for (const auto& [id, server] : context.map().servers()) {
    shares_[id].budget = std::max<double>(1, server.memory_budget);
    shares_[id].shards.resize(server.shards);
  }
  for (const Tablet& tablet : context.map().tablets()) Count(tablet, 1);
}

Burden Census::BurdenOf(SlotRange slots) const {
  const Usage usage = context_.load.Of(slots);
  const auto bytes = static_cast<double>(usage.memory_bytes);
  return {
      .as_owner = credence_ * WorkAtOwner(usage.recurring) + assumed_work_of_a_slot_ * slots.Size(),
      .as_backup = credence_ * (usage.recurring_work_at_backup + usage.free_reads),
      .bytes = bytes,
      .weight = bytes + slot_weight_ * slots.Size(),
      .at_connections = credence_ * WorkAtConnections(usage.recurring),
      .at_backups_connections = credence_ * WorkAtConnections({.reads = usage.free_reads})};
}

double Census::DeviationOf(double work) const {
  const double real = 1 - assumed_work_of_a_slot_ * kSlotCount / total_.as_owner;
  return std::sqrt(std::max(0.0, real * work * work_of_a_request_));
}

bool Census::IsOverload(double work) const {
  return credence_ > 0 && work >= kOverloadedFrom * work_of_a_shard_;
}

const Nodes& Census::MembersBefore(Slot slot) const {
  static const Nodes kNobody;
  const auto found = members_before_.find(slot);
  return found == members_before_.end() ? kNobody : found->second;
}

double Census::RankAsHeir(ServerId id, const Tablet& tablet) const {
  const double own = Of(id).work;
  const Nodes& before = MembersBefore(tablet.slots.first);
  if (before.empty() || before.front().server != id) return own;
  // It goes on for as long as the rest of the range would make another heir the busier.
  return own - WorkOfTheRest(tablet);
}

double Census::WorkOfTheRest(const Tablet& tablet) const {
  const auto work_of = [&](size_t first, size_t end) {
    if (first == end) return 0.0;
    const Burden burden = BurdenOf({static_cast<Slot>(first), static_cast<Slot>(end - 1)});
    return burden.as_owner - burden.as_backup;
  };
  const size_t first = size_t{tablet.slots.last} + 1;
  if (rest_.first <= first && first < rest_.end && AreInOneRange(rest_.members, tablet.members)) {
    rest_.work -= work_of(std::exchange(rest_.first, first), first);
    return rest_.work;
  }
  size_t end = first;
  while (end < kSlotCount) {
    const Tablet& next = *context_.map().FindTablet(static_cast<Slot>(end));
    if (!AreInOneRange(next.members, tablet.members)) break;
    end = size_t{next.slots.last} + 1;
  }
  rest_ = {tablet.members, first, end, work_of(first, end)};
  return rest_.work;
}

double Census::Fullness(ServerId id, double more) const {
  const Share& share = Of(id);
  return (share.weight + more) / share.budget;
}

void Census::Count(const Tablet& tablet, int sign) {
  const Burden burden = BurdenOf(tablet.slots);
  const double weight = sign * burden.weight;
  const Nodes& members = FinalMembers(tablet);
  const auto charge = [&](NodeId member, bool owns, double Share::Shard::*work) {
    const double whole = sign * (owns ? burden.as_owner : burden.as_backup);
    const double shared = sign * (owns ? burden.at_connections : burden.at_backups_connections);
    std::vector<Share::Shard>& shards = shares_.at(member.server).shards;
    shards[member.shard].*work += whole - shared;
    for (Share::Shard& shard : shards) shard.*work += shared / shards.size();
    return whole;
  };
  if (sign > 0) members_before_[tablet.slots.last + 1] = members;
  for (const NodeId member : members) {
    Share& share = shares_.at(member.server);
    share.work += charge(member, member == members.front(), &Share::Shard::work);
    share.weight += weight;
    share.shards[member.shard].weight += weight;
    if (Includes(tablet.filling, member) && !IsCapped(tablet)) {
      share.tablets_filling += sign;
      share.weight_filling += weight;
    }
    for (const NodeId peer : members) {
      if (peer != member && (share.peers[peer.server] += sign) == 0) share.peers.erase(peer.server);
      if (member < peer && (links_[{member, peer}] += sign) == 0) links_.erase({member, peer});
    }
  }
  for (const NodeId member : tablet.members) {
    Share::Shard& shard = shares_.at(member.server).shards[member.shard];
    charge(member, member == tablet.Owner(), &Share::Shard::work_now);
    if (tablet.filling.size() > tablet.stand_ins.size() && !IsCapped(tablet)) shard.copying += sign;
  }
  Share& owners = shares_.at(members.front().server);
  owners.owners_work += sign * burden.as_owner;
  owners.shards[members.front().shard].owners_work += sign * burden.as_owner;
}

}  // namespace gimbal::coordination
