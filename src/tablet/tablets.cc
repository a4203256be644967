#include "tablet/tablets.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "tablet/handover/spans.h"
#include "wire/abridged_log.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// While a membership changes or fills, timeouts are part of what clients wait for.
constexpr Duration kBusyTickInterval = 10ms;
// A tick looks at every replica, so a shard with thousands ticks less often. Otherwise the ticks
// would take the time of its requests, and of the handovers and the repair themselves.
constexpr Duration kTickIntervalPerReplica = 10us;
constexpr Duration kWarmingTickInterval = 1ms;

Duration BusyTickInterval(const Replicas& replicas) {
  const Duration scaled = kTickIntervalPerReplica * std::ssize(replicas.All());
  return std::clamp(scaled, kBusyTickInterval, kPingInterval);
}

bool HasReached(const ClusterMap& map, const TabletRef& proposal) {
  const Tablet* known = map.FindTablet(proposal.slots.first);
  return known != nullptr && known->epoch >= proposal.epoch;
}

void PassOn(Context& context, NodeId to, const Message& message) {
  const ServerInfo* server = context.map.FindServer(to.server);
  if (server != nullptr && to.shard < server->shards) context.outbox.Send(to, message);
}

Sealed AnswerTo(const Seal& seal, const SlotTable& table) {
  const SlotRange slots = seal.proposal.slots;
  Sealed sealed{seal.proposal, table.Tails(slots), table.LastWritesOf(slots), seal.detour};
  sealed.has = HoldingsOf(sealed.tails);
  AbridgeAnswer(sealed.tails, seal.has);
  return sealed;
}

}  // namespace

Tablets::Tablets(Context& context, int shards)
    : context_(context),
      slots_(context),
      replicas_(context, slots_),
      peers_(context, replicas_),
      fills_(context, slots_, replicas_),
      reservations_(context, slots_, fills_),
      bulk_puller_(context, slots_, fills_),
      key_puller_(context, slots_, fills_, shards),
      donor_(context, slots_),
      next_tick_(context.clock.Now()) {}

void Tablets::OnMapChanged(std::span<const Tablet> changed) {
  std::erase_if(handovers_, [&](const auto& at) { return slots_.IsSuperseded(at.first); });
  std::erase_if(seals_ahead_, [&](const TabletRef& ref) { return HasReached(context_.map, ref); });
  size_t backlog = 0;
  for (const Replica& replica : replicas_.All()) backlog += replica.log().entries().size();
  for (const Tablet& tablet : changed) {
    const TabletRef ref{tablet.slots, tablet.epoch};
    // For a member that the seal never reached. A mere proposal leaves the old epoch serving.
    SealBefore({tablet.slots, tablet.started ? tablet.epoch : tablet.settled});
    LimitCopies(tablet);
    slots_.ScheduleFreeing(tablet.slots);
    if (tablet.Owner() == context_.self && !tablet.started && !tablet.frozen &&
        replicas_.MayInstall(ref)) {
      handovers_.try_emplace(ref, context_, peers_, replicas_, tablet, backlog);
    }
  }
  if (slots_.loaded_count() > 0) slots_.ScheduleFreeing(kAllSlots);
  peers_.Refresh();
  fills_.OnMapChanged();
  reservations_.OnMapChanged(changed);
  bulk_puller_.Wake();
  context_.events.OnChanged(kAllSlots);
}

void Tablets::LimitCopies(const Tablet& tablet) {
  if (tablet.frozen) SealBefore({tablet.slots, tablet.epoch});
  for (const Void& given_up : tablet.voids) SealBefore({given_up.slots, given_up.epoch});
  slots_.SetFrozen(tablet.slots, false);
  slots_.ApplyVoids(tablet.voids);
  if (tablet.frozen) slots_.SetFrozen(tablet.slots, true);
}

void Tablets::SealBefore(const TabletRef& successor) {
  if (replicas_.SealBefore(successor)) fills_.OnSealed(successor.slots);
}

void Tablets::On(NodeId from, const Append& append) {
  Backup* backup = replicas_.FindBackup(append.tablet);
  if (backup == nullptr || from != backup->members().front()) {
    if (Planted("seal.still_acknowledges") && !append.entries.empty()) {
      context_.outbox.Send(from,
                           Ack{append.tablet, append.entries.back().version, context_.OwnRoom()});
    }
    return;
  }
  backup->OnAppend(append);
  replicas_.Touch(*backup);
}

void Tablets::On(NodeId from, const Ack& ack) {
  if (Owner* owner = replicas_.FindOwner(ack.tablet)) {
    owner->OnAck(from, ack);
    if (owner->ShouldGuard() && fills_.Find(ack.tablet)->slots_incomplete == 0) owner->Guard();
    replicas_.Touch(*owner);
  }
}

void Tablets::On(NodeId from, const CommitQuery& query) {
  Replica* replica = replicas_.Find(query.tablet);
  if (replica == nullptr || !Includes(replica->members(), from)) return;
  if (!Planted("query.tells_nothing")) replica->LearnEverywhere(query.everywhere);
  replicas_.Touch(*replica);
  if (replica->Consider(from, query) && replica->Everywhere() != Version{}) {
    context_.outbox.Send(from, CommitReply{query.tablet, query.id, replica->Everywhere()});
  }
}

void Tablets::On(NodeId from, const Seal& seal) {
  if (seal.detour && seal.detour->member != context_.self &&
      !Planted("seal.relay_answers_for_another")) {
    return PassOn(context_, seal.detour->member, seal);
  }
  // A shard that has moved on may have freed its copy, and would seem never to have been installed.
  if (!replicas_.MayInstall(seal.proposal)) return;
  SealBefore(seal.proposal);
  if (!HasReached(context_.map, seal.proposal)) seals_ahead_.insert(seal.proposal);
  context_.outbox.Send(from, AnswerTo(seal, slots_));
}

// The fence no longer tells which proposals are out of date, so only the map's own is answered.
void Tablets::AnswerAfterSealingAll(NodeId from, const Seal& seal) {
  if (seal.detour && seal.detour->member != context_.self) return;
  const Tablet* known = context_.map.FindTablet(seal.proposal.slots.first);
  if (known == nullptr || known->started || TabletRef{known->slots, known->epoch} != seal.proposal)
    return;
  context_.outbox.Send(from, AnswerTo(seal, slots_));
}

void Tablets::On(NodeId from, const Sealed& sealed) {
  if (sealed.detour && sealed.detour->owner != context_.self) {
    return PassOn(context_, sealed.detour->owner, sealed);
  }
  const auto handover = handovers_.find(sealed.proposal);
  if (handover == handovers_.end()) return;
  handover->second.OnSealed(sealed.detour ? sealed.detour->member : from, sealed);
}

void Tablets::On(NodeId from, Install install) {
  // A copy needs the cluster's secret, which comes with the map. The owner will send this again.
  if (context_.map.version() == 0 && !Planted("install.needs_no_map")) {
    Mark("backup.awaited_its_first_map");
    return;
  }
  if (from != install.members.front() || from == context_.self ||
      !Includes(install.members, context_.self)) {
    return;
  }
  if (Backup* backup = replicas_.FindBackup(install.tablet)) {
    backup->OnRepeatedInstall();
    replicas_.Touch(*backup);
  } else if (replicas_.MayInstall(install.tablet)) {
    SealBefore(install.tablet);
    if (!AreWhole(install.tails)) Restore(install.tails, slots_.Tails(install.tablet.slots));
    if (!AreWhole(install.tails)) {
      Mark("backup.lacked_omitted_entries");
      return context_.outbox.Send(from, Ack{.tablet = install.tablet, .gap = true});
    }
    Mark("backup.installed");
    OnInstalled(replicas_.Install<Backup>(std::move(install)));
  }
}

void Tablets::On(NodeId /*from*/, const SizeReply& reply) {
  reservations_.OnReply(reply);
  bulk_puller_.OnSize(reply);
  bulk_puller_.Wake();
}

void Tablets::On(NodeId from, const SpanQuery& query) {
  if (!from.IsCoordinator() || context_.map.version() < query.map_version) return;
  context_.outbox.Send(from, SpanReply{query, ListSpans(slots_, replicas_)});
}

void Tablets::OnInstalled(const Replica& replica) {
  fills_.OnInstalled(replica.ref());
  reservations_.Begin(replica.ref());
  bulk_puller_.Wake();
  peers_.PingSoon(replica.members());
  next_tick_ = std::min(next_tick_, context_.clock.Now() + BusyTickInterval(replicas_));
  context_.events.OnNews();
}

void Tablets::AdvanceHandovers(Instant now) {
  for (auto at = handovers_.begin(); at != handovers_.end();) {
    Handover& handover = at->second;
    auto install = handover.Advance(now);
    if (!install) {
      if (handover.WasWarming()) next_tick_ = std::min(next_tick_, now + kWarmingTickInterval);
      ++at;
      continue;
    }
    if (replicas_.MayInstall(install->tablet)) {
      Owner& owner = replicas_.Install<Owner>(std::move(*install), handover.past());
      if (!Planted("owner.takes_unknown_room_for_plenty")) peers_.TellRoom(owner);
      starting_.push_back(owner.ref());
      OnInstalled(owner);
    }
    at = handovers_.erase(at);
  }
}

void Tablets::Advance(Instant now) {
  if (now >= next_tick_) Tick(now);
  if (!handovers_.empty()) AdvanceHandovers(now);
}

void Tablets::Tick(Instant now) {
  const auto has_started = [&](const TabletRef& tablet) {
    const Owner* owner = replicas_.FindOwner(tablet);
    return owner == nullptr || owner->HasStarted();
  };
  std::erase_if(starting_, has_started);
  for (const TabletRef& tablet : starting_) peers_.TellAnswers(*replicas_.FindOwner(tablet));
  replicas_.Tick(now);
  peers_.Tick(now);
  tombstones_.Tick(now);
  reservations_.Tick(now);
  context_.store.snapshots().Tick(now);
  key_puller_.Tick(now);
  bulk_puller_.Tick(now);
  fills_.PutHotSlotsFirst();
  Duration interval = kPingInterval;
  if (!std::ranges::all_of(starting_, has_started) || !handovers_.empty() ||
      fills_.AnyIncomplete()) {
    interval = BusyTickInterval(replicas_);
  }
  next_tick_ = now + interval;
}

void Tablets::Flush() {
  replicas_.Flush();
  peers_.Flush();
  key_puller_.Advance();
  bulk_puller_.Advance();
}

Instant Tablets::NextDeadline() const {
  if (replicas_.HasUnflushed()) return context_.clock.Now();
  return std::min({next_tick_, key_puller_.NextDeadline(), bulk_puller_.NextDeadline()});
}

std::vector<ReplicaStatus> Tablets::UnsettledReplicas() const {
  std::vector<ReplicaStatus> statuses;
  for (const Replica& replica : replicas_.All()) {
    const Owner* owner = replica.IsOwner() ? static_cast<const Owner*>(&replica) : nullptr;
    const bool worn = owner != nullptr && owner->IsWorn();
    const bool wants = owner != nullptr && owner->wanted_epoch() != Epoch{};
    const Tablet* known = context_.map.FindTablet(replica.ref().slots.first);
    if (known != nullptr && known->settled >= replica.ref().epoch && !worn && !wants) continue;
    const Fill& fill = *fills_.Find(replica.ref());
    statuses.push_back({.tablet = replica.ref(),
                        .started = owner != nullptr && owner->HasStarted(),
                        .handover = owner != nullptr ? owner->handover_time() : Duration{},
                        .worn = worn,
                        .slots_incomplete = fill.slots_incomplete,
                        .slots_lost = fill.slots_lost,
                        .filled = fill.counts,
                        .wanted_role = wants ? owner->wanted_role() : RegionRole{},
                        .wanted_epoch = wants ? owner->wanted_epoch() : Epoch{}});
  }
  return statuses;
}

}  // namespace gimbal
