#include "coordinator/placement/census.h"

#include <algorithm>

#include "coordinator/placement/proposal.h"

namespace gimbal::coordination {
namespace {

// Data that is not there yet is expected to be even, and to bring the cluster up to this much. So
// a few megabytes under one hash tag do not make a new cluster look uneven.
constexpr double kBytesExpected = 32 * 1024 * 1024;
// Data is also expected to go on arriving for this long, so that a bulk load which has reached only
// some slots does not make the cluster look uneven.
constexpr double kGrowthExpectedSeconds = 1800;
// Once one server has used this share of its budget, only the data that is there counts.
constexpr double kNearlyFull = 0.75;
constexpr double kWeightOfASlotMin = 16;

bool AnyNearlyFull(const Context& context) {
  return std::ranges::any_of(context.Willing(), [&](const ServerInfo* server) {
    const Reports::Server* heard = context.reports.Find(server->id);
    return heard != nullptr && heard->memory_used > kNearlyFull * server->memory_budget;
  });
}

double WeightOfASlot(const Context& context) {
  const Usage all = context.load.Of(kAllSlots);
  const double to_come = std::max(kBytesExpected - static_cast<double>(all.memory_bytes),
                                  AnyNearlyFull(context) ? 0 : all.growth * kGrowthExpectedSeconds);
  return std::max(kWeightOfASlotMin, to_come / kSlotCount);
}

}  // namespace

Census::Census(const Context& context)
    : context_(context), slot_weight_(WeightOfASlot(context)), memory_(context) {
  for (const auto& [id, server] : context.map().servers()) shares_[id].shards.resize(server.shards);
  for (const Tablet& tablet : context.map().tablets()) Count(tablet, 1);
}

double Census::Weight(SlotRange slots) const {
  return static_cast<double>(context_.load.Of(slots).memory_bytes) + slot_weight_ * slots.Size();
}

double Census::Fullness(ServerId id, double more) const {
  return (Of(id).weight + more) / std::max<double>(1, context_.Server(id).memory_budget);
}

void Census::Count(const Tablet& tablet, int sign) {
  const Usage usage = context_.load.Of(tablet.slots);
  const double weight = sign * (usage.memory_bytes + slot_weight_ * tablet.slots.Size());
  const Nodes& members = FinalMembers(tablet);
  for (const NodeId member : members) {
    Share& share = shares_.at(member.server);
    share.weight += weight;
    share.tablets += sign;
    Share::Shard& shard = share.shards[member.shard];
    shard.weight += weight;
    const bool as_owner = member == members.front();
    share.work += sign * (usage.work.OnShard(as_owner) + usage.work.Shared(as_owner));
    share.shared_work += sign * usage.work.Shared(as_owner);
    shard.work += sign * usage.work.OnShard(as_owner);
    if (Includes(tablet.filling, member)) share.tablets_filling += sign;
    for (const NodeId peer : members) {
      if (peer != member && (shard.peers[peer] += sign) == 0) shard.peers.erase(peer);
    }
  }
  if (!tablet.filling.empty()) {
    for (const NodeId member : tablet.members) {
      shares_.at(member.server).shards[member.shard].copying += sign;
    }
  }

  Share& owner = shares_.at(members.front().server);
  Share::Shard& shard = owner.shards[members.front().shard];
  const double slots = sign * static_cast<double>(tablet.slots.Size());
  owner.slots_owned += slots;
  shard.slots_owned += slots;
}

}  // namespace gimbal::coordination
