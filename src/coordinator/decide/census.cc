#include "coordinator/decide/census.h"

#include <algorithm>

#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// Data that is not there yet is expected to be even, and to bring the cluster up to this much. So
// a few megabytes under one hash tag do not make a new cluster look uneven.
constexpr double kBytesExpected = 32 * 1024 * 1024;
// Or to go on arriving for this long. So neither does a bulk load that has reached only some slots.
constexpr double kGrowthExpectedSeconds = 1800;
// Of its budget. With one server as full as this, only the data that is there counts.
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
    share.shards[member.shard].weight += weight;
    if (Includes(tablet.filling, member) && !IsCapped(tablet)) share.tablets_filling += sign;
    for (const NodeId peer : members) {
      if (peer != member && (share.peers[peer.server] += sign) == 0) share.peers.erase(peer.server);
    }
  }
  if (!tablet.filling.empty() && !IsCapped(tablet)) {
    for (const NodeId member : tablet.members) {
      shares_.at(member.server).shards[member.shard].copying += sign;
    }
  }

  Share& owner = shares_.at(members.front().server);
  Share::Shard& shard = owner.shards[members.front().shard];
  const double slots = sign * static_cast<double>(tablet.slots.Size());
  owner.requests += sign * usage.recurring_requests;
  shard.requests += sign * usage.recurring_requests;
  owner.slots_owned += slots;
  shard.slots_owned += slots;
  const NodeId serving = tablet.Owner();
  shares_.at(serving.server).shards[serving.shard].requests_now += sign * usage.recurring_requests;
}

}  // namespace gimbal::coordination
