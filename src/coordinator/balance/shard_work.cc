#include "coordinator/balance/shard_work.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace gimbal::coordination {
namespace {

// The cluster counts as idle while every shard has less work than this, in reads a second. Such
// rates are mostly chance, and hurt nobody.
constexpr double kBusyFrom = 200;
// A difference in work is taken for noise if it is within this many standard deviations of a
// second's count of random arrivals.
constexpr double kNoiseDeviations = 3;
// A shard is overloaded from this multiple of its share of the work. In a cluster at half of its
// capacity, such a shard is saturated.
constexpr double kOverloadedFrom = 2;
// Handovers are trusted to relieve a shard that has up to kMendableUpTo of its share, provided that
// an average shard's work, if it owned nothing, is at most kMendableDownTo of that share.
constexpr double kMendableUpTo = 1.3;
constexpr double kMendableDownTo = 0.85;

template <typename AmountOf>
std::vector<Levels::Level> ListShards(const Plan& plan, AmountOf amount_of) {
  std::vector<Levels::Level> levels;
  for (const ServerInfo* server : plan.willing()) {
    const Share& share = plan.census().Of(server->id);
    for (NodeId id{server->id}; id.shard < server->shards; ++id.shard) {
      levels.push_back({id, amount_of(id, share), 1});
    }
  }
  return levels;
}

}  // namespace

ShardWork::ShardWork(const Plan& plan) : ShardWork(plan, nullptr) {}

ShardWork ShardWork::AtPresent(const Plan& plan) {
  const WorkByShard present = PresentWork(plan.context());
  return {plan, &present};
}

ShardWork::ShardWork(const Plan& plan, const WorkByShard* present)
    : context_(&plan.context()), levels_({}) {
  std::vector<Levels::Level> levels = ListShards(plan, [&](NodeId id, const Share& share) {
    if (present != nullptr) return present->contains(id) ? present->at(id) : 0;
    return share.shards[id.shard].work + share.shared_work / share.shards.size();
  });
  is_idle_ = std::ranges::all_of(levels, [](const auto& one) { return one.amount < kBusyFrom; });
  if (is_idle_) {
    if (present != nullptr) return;
    levels_ = Levels(ListShards(
        plan, [](NodeId id, const Share& share) { return share.shards[id.shard].slots_owned; }));
    return;
  }
  double total = 0;
  for (Levels::Level& level : levels) {
    level.share = plan.speeds().Of(level.id);
    total += level.amount;
  }
  const Work all = Of(kAllSlots);
  work_as_a_backup_ = kCopies * (all.backup + all.backup_shared) / levels.size();
  const double noise = kNoiseDeviations * std::sqrt(total / levels.size());
  levels_ = Levels(std::move(levels), noise);
}

bool ShardWork::IsOverloaded(NodeId shard) const {
  return !is_idle_ && levels_.Ratio(shard) >= kOverloadedFrom;
}

Work ShardWork::Of(SlotRange slots) const {
  return is_idle_ ? Work{.owner = static_cast<double>(slots.Size())}
                  : context_->load.Of(slots).work;
}

double ShardWork::Change::RatioAfter(const Work& work) const {
  return ratio +
         (parts.owner * work.owner + parts.backup * work.backup +
          parts.owner_shared * work.owner_shared + parts.backup_shared * work.backup_shared) /
             share;
}

std::optional<std::vector<ShardWork::Change>> ShardWork::ChangesOf(const Nodes& from,
                                                                   const Nodes& to) const {
  std::vector<Change> changes;
  // Adds or removes one member's part of the work, and returns false if its server is not willing.
  // A server's shards are next to each other both in `levels_` and in `changes`.
  const auto count = [&](NodeId member, bool as_owner, double sign) {
    const Levels::Level* first = levels_.Find({member.server});
    if (first == nullptr) return false;
    const uint16_t shards = context_->Server(member.server).shards;
    const size_t at = std::ranges::find(changes, first->id, &Change::shard) - changes.begin();
    if (at == changes.size()) {
      for (const Levels::Level& level : std::span(first, shards)) {
        changes.push_back({level.id, level.share, level.amount / level.share});
      }
    }
    for (Change& change : std::span(changes).subspan(at, shards)) {
      (as_owner ? change.parts.owner_shared : change.parts.backup_shared) += sign / shards;
    }
    Work& parts = changes[at + member.shard].parts;
    (as_owner ? parts.owner : parts.backup) += sign;
    return true;
  };
  const auto keeps_its_role = [&](NodeId member) {
    return Includes(from, member) && Includes(to, member) &&
           (member == from.front()) == (member == to.front());
  };
  for (const NodeId member : from) {
    if (!keeps_its_role(member)) count(member, member == from.front(), -1);
  }
  for (const NodeId member : to) {
    if (keeps_its_role(member)) continue;
    const bool is_listed = count(member, member == to.front(), 1);
    if (!is_listed && member != from.front()) return std::nullopt;
  }
  return changes;
}

// A busy shard may be left well under its share, since that slows no request.
bool ShardWork::Tolerates(SlotRange slots, const Nodes& from, const Nodes& to) const {
  const std::optional<std::vector<Change>> changes = ChangesOf(from, to);
  if (!changes) return false;
  const Work work = Of(slots);
  const double least = 1 - (is_idle_ ? Levels::kStopWithin : Levels::kSacrificeMax);
  return std::ranges::all_of(*changes, [&](const Change& change) {
    const double after = change.RatioAfter(work);
    return (after >= least && after <= 1 + Levels::kStopWithin) ||
           std::abs(after - 1) <= std::abs(change.ratio - 1);
  });
}

bool ShardWork::HandoversCouldMend(SlotRange slots, const Nodes& from, const Nodes& to) const {
  const std::optional<std::vector<Change>> changes = ChangesOf(from, to);
  if (!changes || from.front() != to.front()) return false;
  const Work work = Of(slots);
  return std::ranges::all_of(*changes, [&](const Change& change) {
    const double after = change.RatioAfter(work);
    return after <= change.ratio ||
           (after <= kMendableUpTo && work_as_a_backup_ <= kMendableDownTo * change.share);
  });
}

}  // namespace gimbal::coordination
