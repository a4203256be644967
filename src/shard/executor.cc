#include "shard/executor.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/marks.h"
#include "command/collection/upkeep.h"
#include "command/multi/multi.h"
#include "command/table.h"
#include "shard/standby_role.h"

namespace gimbal {
namespace {

// Calls `add` with the key of each sampled command. A gateway sends a busy key's writes together in
// one TRANSACT, and each of them must count.
template <typename Add>
void SampleKeys(const Route& route, Args args, HotKeys::Sampler& sampler, Add add) {
  if (route.commands == 1 || route.key_at == 0) {
    if (sampler.TakesThisRequest() && route.key_at != 0) add(args[route.key_at]);
    return;
  }
  const TransactArguments transact = *TransactArguments::Of(args.subspan(route.key_at - 1));
  for (const Args request : transact.requests) {
    if (sampler.TakesThisRequest()) add(request[FindCommand(request[0])->keys.first]);
  }
}

using View = SlotTransaction::View;

Executor::Result Hold(Slot slot) { return {{Wait::For::kChange, slot}}; }

Executor::Result HoldForRoom(Slot slot) {
  return {.wait = {Wait::For::kChange, slot}, .lacks_room = true};
}

Wait ForCommit(Slot slot, Version version) {
  return {Wait::For::kCommit, slot, static_cast<uint64_t>(version)};
}

bool Serves(const Replica* replica, const Call& call) {
  return replica != nullptr &&
         (replica->IsOwner() || (call.backups_may_read && !call.route.writes));
}

bool HasNotRun(const Wait& wait) {
  return wait.what == Wait::For::kChange || wait.what == Wait::For::kKey;
}

bool IsTooLate(const Route& route, const Context& context) {
  return route.writes && route.deadline != Instant::max() &&
         context.deadline_now() > route.deadline;
}

// A write that cannot be ordered is not run, since its work would be thrown away. A cheap one need
// not wait for a claim, because it may fit in the allowance.
bool WouldWaitForRoom(const Owner& owner, const Executor::Attempt& attempt) {
  return !owner.CanOrder() || (attempt.budget.time == kRequestWorkMax && owner.AwaitsClaim());
}

bool IsStepOfACount(const Route& route) {
  return route.procedure != nullptr && route.procedure->WhatStepsDo() == Procedure::Steps::kCount &&
         !Planted("dbsize.passes_guarded_entries");
}

bool ReadsAtLarge(const Call& call) {
  return call.route.writes ? IsStepOfACount(call.route) : !call.ReadsKeys() && !call.follows;
}

// A scan, a count or a snapshot would depend on ever newer entries. So at an owner it waits for the
// guarded ones that it found, and passes the rest, which nobody saw before it began.
bool AwaitsGuardedEntries(const Call& call, const SlotState& state, Version log_end) {
  const Replica& owner = *state.replica;
  return owner.IsGuarded(log_end) && owner.commit() < log_end &&
         (call.route.spans_slots || IsStepOfACount(call.route) ||
          state.shared.entries_in_doubt > 0) &&
         !Planted("count.passes_guarded_entries");
}

bool MaySkipPending(const Call& call, const SlotState& state) {
  if (!state.replica->IsOwner()) return Planted("read.backup_skips_pending_entries");
  if (!state.replica->HasStarted())
    return state.copy->sole_owner || Planted("read.skips_inherited_entries");
  return state.shared.entries_in_doubt == 0 || !call.ReadsKeys() ||
         Planted("read.passes_guarded_entries");
}

// The link between two backups may stay broken, while their owner reaches both.
bool MissesOnlyABackup(const Replica& replica, const Peers& peers, Instant now) {
  return !replica.IsOwner() && peers.HasAnswered(replica.members().front(), now - kPromiseMin) &&
         std::ranges::any_of(replica.members(), [&](NodeId one) { return peers.IsSilent(one); });
}

// No member of some epoch that may have served is left to say what it committed.
bool HasLostItsLog(const ClusterMap& map, const Tablet& tablet, Slot slot) {
  const auto all_down = [&](const Nodes& nodes) {
    return std::ranges::none_of(nodes, [&](NodeId node) { return map.IsLive(node.server); });
  };
  return all_down(tablet.members) || std::ranges::any_of(tablet.history, [&](const Membership& m) {
           return m.slots.Contains(slot) && all_down(m.members);
         });
}

// One of its holders has saved its copy for a restart, and is not overdue yet.
bool AwaitsARestart(const ClusterMap& map, const Tablet& tablet) {
  const auto any_restarts = [&](const Nodes& nodes) {
    return std::ranges::any_of(nodes, [&](NodeId node) {
      const ServerInfo* server = map.FindServer(node.server);
      return server != nullptr && server->absence == PlannedAbsence::kRestart &&
             server->state == ServerState::kDown && !server->has_died;
    });
  };
  return any_restarts(tablet.members) || any_restarts(tablet.donors) ||
         std::ranges::any_of(tablet.history, any_restarts, &Membership::members);
}

// A process that had this server's address is dead, though the map may not say so yet.
bool IsPredecessor(const ServerInfo& other, const ServerInfo& self) {
  return other.id != self.id && other.AddressForClients() == self.AddressForClients();
}

}  // namespace

Executor::Result Executor::ReplyOverloaded(Reply& reply) {
  ReplyTryAgain(reply, "too many requests are waiting");
  return {};
}

Executor::Result Executor::Run(const Call& call, Args args, const Attempt& attempt,
                               std::string& out) {
  work_ = {};
  const Replica* replica = tablets_.slots()[*call.route.slot].replica;
  const size_t begin = out.size();
  Reply reply(out, call.protocol);
  // Returning one named result lets it be built in place. Copying it was 2% of a GET.
  Result result =
      Serves(replica, call) ? RunAtMember(call, args, attempt, out) : Redirect(call, reply);
  if (result.IsAnswered() || result.ordered) return result;

  if (HasNotRun(result.wait) || !attempt.may_wait) out.resize(begin);
  if (!attempt.may_wait && result.wait.what != Wait::For::kPassage) result = ReplyOverloaded(reply);
  return result;
}

// Its first run has checked the promises.
Executor::Rerun Executor::ReadPastPending(Call call, Args args, WorkBudget budget,
                                          std::string& reply) {
  work_ = {};
  budget = call.Limit(budget);
  // So that it is stopped, and not refused.
  budget.is_congested = budget.waits_for_room = true;
  call.small_only = false;
  const MeteredRun run = Execute(call, args, View::kCommitted, budget, reply);
  if (run.stopped) return Rerun::kOverBudget;
  if (run.too_costly || transaction_.wrote() || transaction_.missed_slot() ||
      !transaction_.missed().empty()) {
    return Rerun::kDeclined;
  }
  NoteTimeShown(*call.route.slot);
  return Rerun::kAnswered;
}

void Executor::NoteTimeShown(Slot slot) {
  if (const int64_t time = transaction_.runs().time_shown; time != 0) times_shown_[slot] = time;
}

void Executor::Hurry(Slot slot) {
  Replica* replica = tablets_.slots()[slot].replica;
  if (replica == nullptr || replica->log().empty()) return;
  replica->Hurry();
  tablets_.replicas().Touch(*replica);
}

MeteredRun Executor::Execute(const Call& call, Args args, View view, const WorkBudget& budget,
                             std::string& out) {
  const Slot slot = *call.route.slot;
  const SlotState& state = tablets_.slots()[slot];
  Reply reply(out, call.protocol);
  transaction_.Begin(*state.replica, slot, *state.copy, view);
  if (!state.replica->IsOwner()) {
    // The owner has said that this server's clock is ahead of its own, which is the one that
    // counts.
    const std::optional<WallMs> time = expiry_waits_.TimeAt(state.replica->members().front());
    if (time) transaction_.LimitNow(*time);
  }
  if (call.earlier.key_waits > 0) Resume(call, state.replica->IsOwner());
  if (!BeginInRole(call.route, transaction_, reply)) return {};
  const MeteredRun run =
      Commands::RunOnSlot(call.route, args, transaction_, reply, call.Limit(budget));
  work_ += run.work;
  return run;
}

bool Executor::BeginWithExpiries(const SlotState& state, Slot slot) {
  // With fewer, a request that is too costly anyway could be run again and again.
  constexpr size_t kKeysMin = 1000;
  const std::vector<std::string> keys = transaction_.TakeExpiredInVain();
  if (keys.size() < kKeysMin) return false;
  transaction_.Begin(*state.replica, slot, *state.copy, View::kLatest);
  WorkMeter& meter = transaction_.meter() = WorkMeter();
  for (const std::string& key : keys) {
    if (meter.used() > kRequestWorkMax / 4) break;
    collection::Expire({key}, transaction_);
  }
  work_ += meter.used();
  return transaction_.wrote();
}

void Executor::Resume(const Call& call, bool is_owner) {
  EarlierRuns earlier = call.earlier;
  if (is_owner) earlier.as_of = 0;
  // A script must not see an earlier time than one that ran before it.
  const auto last = times_shown_.find(*call.route.slot);
  if (last != times_shown_.end() && last->second > earlier.time_shown) earlier.time_shown = 0;
  transaction_.Resume(earlier);
}

Executor::Result Executor::HoldForKey(const Wait& wait, WallMs as_of) {
  runs_ = transaction_.runs();
  runs_.as_of = as_of;
  ++runs_.key_waits;
  return {wait};
}

Executor::Result Executor::RunAtMember(const Call& call, Args args, const Attempt& attempt,
                                       std::string& out) {
  const Slot slot = *call.route.slot;
  SlotState& state = tablets_.slots()[slot];
  Replica& replica = *state.replica;
  const size_t begin = out.size();
  Reply reply(out, call.protocol);
  state.Publish();
  if (!state.copy->IsComplete()) {
    const Fill& fill = *tablets_.fills().Find(replica.ref());
    if (fill.IsLost(slot)) return ReplyLost(slot, fill.lost_at, reply);
  }

  if (IsTooLate(call.route, context_) && !Planted("write.runs_past_its_deadline")) {
    // Another attempt may have been applied, and its outcome forgotten.
    reply.Error("UNCERTAIN this attempt came after its deadline, and was not run");
    return {};
  }
  if (call.route.writes) KeepUpWithDeadPages(slot, attempt);
  if (call.route.writes && call.route.procedure == nullptr &&
      WouldWaitForRoom(static_cast<Owner&>(replica), attempt)) {
    return HoldForRoom(slot);
  }

  if (ReadsAtLarge(call) && replica.IsOwner()) {
    const Version log_end =
        EpochOf(call.log_end) == replica.ref().epoch ? call.log_end : replica.last();
    if (AwaitsGuardedEntries(call, state, log_end)) {
      replica.WakeAfterPending();
      if (attempt.may_wait) Hurry(slot);
      return {.wait = {Wait::For::kChange, slot}, .log_end = log_end};
    }
  }
  // A read must not see an older state than its connection's earlier requests did.
  const bool latest = call.route.writes || call.follows || !MaySkipPending(call, state);
  MeteredRun run =
      Execute(call, args, latest ? View::kLatest : View::kCommitted, attempt.budget, out);
  if (!latest && transaction_.wrote()) {
    // It met an expired key, and a write must build on the whole log.
    out.resize(begin);
    run = Execute(call, args, View::kLatest, attempt.budget, out);
  }
  if (run.stopped) return {.costly = true};
  const bool only_expires = run.too_costly && BeginWithExpiries(state, slot);
  if (const std::optional<Slot> missed = transaction_.missed_slot()) {
    out.resize(begin);
    // Pending entries may be in its way. An owner announces its own start.
    const bool is_starting = replica.IsOwner() && !replica.HasStarted();
    if (!is_starting && tablets_.slots()[*missed].copy->IsComplete()) replica.WakeAfterPending();
    return AwaitWholeSlot(replica, *missed, reply);
  }
  if (!transaction_.missed().empty()) {
    out.resize(begin);
    ++replica.traffic().misses;
    return PullMissedKeys(call, attempt, reply);
  }
  NoteTimeShown(slot);
  // A sweep makes one shard after another look hot, and the balancer must not chase it.
  if (call.route.procedure == nullptr) Count(call, args, state);
  if (!KeepToRole(call.route, replica, transaction_, reply)) return Hold(slot);
  if (!transaction_.wrote()) return FinishRead(replica, call, attempt.may_wait, reply);

  if (!replica.IsOwner()) {
    out.resize(begin);
    return AwaitExpiries(replica, call, attempt, reply);
  }
  if (only_expires) return LogExpiriesAndHold(static_cast<Owner&>(replica), slot);
  const Result result = FinishWrite(static_cast<Owner&>(replica), call.route, attempt, reply);
  if (attempt.may_wait && (!call.can_wait || !result.ordered)) Hurry(slot);
  return result;
}

Executor::Result Executor::AwaitExpiries(const Replica& replica, const Call& call,
                                         const Attempt& attempt, Reply& reply) {
  const Slot slot = *call.route.slot;
  if (!attempt.may_wait) return Hold(slot);
  if (const auto wait = expiry_waits_.Await(slot, transaction_.TakeEntry().records)) {
    return HoldForKey(*wait, transaction_.Now());
  }
  Mark("read.sent_to_owner_to_expire");
  return RedirectTo(replica.members().front(), call, reply);
}

Executor::Result Executor::LogExpiriesAndHold(Owner& owner, Slot slot) {
  if (!owner.CanOrder()) return HoldForRoom(slot);
  Order(owner, slot);
  owner.WakeAfterPending();
  Hurry(slot);
  return Hold(slot);
}

void Executor::KeepUpWithDeadPages(Slot slot, const Attempt& attempt) {
  if (tablets_.slots()[slot].copy->records->review_list().IsEmpty()) [[likely]] {
    return;
  }
  if (attempt.budget.time == kRequestWorkMax) expirer_.CatchUp(slot);
  expirer_.Hurry(slot);
}

Executor::Result Executor::FinishWrite(Owner& owner, const Route& route, const Attempt& attempt,
                                       Reply& reply) {
  const Slot slot = *route.slot;
  if (!map_follower_.lease().IsHeld(context_.clock.Now()) && !Planted("write.needs_no_lease")) {
    return Hold(slot);
  }
  const Admission::Verdict verdict = Admit(owner, attempt);
  if (verdict == Admission::Verdict::kNow) return Order(owner, slot);
  if (verdict == Admission::Verdict::kLater) return HoldForRoom(slot);
  // A read logs only expiries, which the Expirer would log whatever the room.
  if (!route.writes) return Order(owner, slot);
  // OOM also says that no earlier attempt was applied, which a replaced owner cannot know.
  if (!HoldsPromises(owner, route, attempt.may_wait) && !Planted("refusal.needs_no_promise")) {
    return Hold(slot);
  }
  reply.Discard();
  reply.Error(owner.IsThirdMachineFull()
                  ? "OOM command not allowed: no third machine has room for a copy of this key"
                  : "OOM command not allowed: a server that holds this key is at its memory limit");
  return {};
}

void Executor::Count(const Call& call, Args args, SlotState& state) {
  if (!call.route.writes) {
    key_counts_.hits += transaction_.hits();
    key_counts_.misses += transaction_.misses();
  }
  SampleKeys(call.route, args, sampler_, [&](std::string_view key) {
    hot_keys_.Add(*call.route.slot, key, transaction_.wrote(), context_.clock.Now());
  });
  TabletTraffic& traffic = state.replica->traffic();
  const bool is_free = call.backups_may_read && !call.route.writes;
  transaction_.wrote() ? ++state.writes
                       : ++(is_free ? state.shared.free_reads : state.shared.owners_reads);
  ++(transaction_.wrote() ? traffic.writes : traffic.reads);
  traffic.skipping += call.skips_filling;
  traffic.exposed += transaction_.looked_up() && !call.skips_filling;
}

Admission::Verdict Executor::Admit(Owner& owner, const Attempt& attempt) {
  const bool has_versions = transaction_.WriteVersion() <= EndOf(owner.ref().epoch);
  if (!owner.CanOrder() || !has_versions || !attempt.may_wait) return Admission::Verdict::kLater;
  tablets_.replicas().Touch(owner);
  return owner.Admit(transaction_.MemoryDemand(),
                     [this](Version after) { return transaction_.ReplacedBytes(after); });
}

Executor::Result Executor::PullMissedKeys(const Call& call, const Attempt& attempt, Reply& reply) {
  if (!attempt.may_wait || tablets_.key_puller().IsFull()) return ReplyOverloaded(reply);
  const Route& route = call.route;
  const Slot slot = *route.slot;
  const auto& missed = transaction_.missed();
  // Each of a script's keys may name the next, and each then takes a round trip and another run.
  constexpr uint32_t kKeyWaitsMax = 32;
  if (call.earlier.key_waits >= kKeyWaitsMax &&
      transaction_.hits() + transaction_.misses() >= kKeyWaitsMax) {
    tablets_.LiftRateCap(tablets_.slots()[slot].replica->ref());
  }
  // Several keys may come in different turns, and a write may yet have to wait for room.
  const bool is_last = missed.size() == 1 && missed.front().key().space != KeySpace::kPage;
  const auto use = is_last && !route.writes ? KeyPuller::Use::kOnce : KeyPuller::Use::kLasting;
  for (const MissedKey& key : missed) tablets_.key_puller().Want(slot, key, use);
  return HoldForKey({Wait::For::kKey, slot, missed.back().hash()}, /*as_of=*/0);
}

Executor::Result Executor::AwaitWholeSlot(const Replica& replica, Slot slot, Reply& reply) {
  if (tablets_.slots()[slot].copy->IsComplete()) return Hold(slot);
  const Fill& fill = *tablets_.fills().Find(replica.ref());
  if (fill.IsLost(slot)) return ReplyLost(slot, fill.lost_at, reply);
  return {.wait = {Wait::For::kChange, slot}, .awaits_fill = true};
}

// A write needs no promise: it commits only in the epoch's order, with every member's consent.
Executor::Result Executor::Order(Owner& owner, Slot slot) {
  key_counts_.expired += transaction_.expired_keys();
  Entry entry = transaction_.TakeEntry();
  while (Next(owner.last()) < entry.version) owner.Order(transaction_.FillerAt(Next(owner.last())));
  owner.Order(std::move(entry));
  if (Planted("write.acknowledged_before_commit")) return {};
  return {ForCommit(slot, owner.last()), true};
}

bool Executor::HoldsPromises(Replica& replica, const Route& route, bool may_wait) {
  Promises& promises = replica.promises();
  const Instant now = context_.clock.Now();
  if (promises.Hold(now, route.clock_doubted_at)) return true;
  if (!promises.Hold(now)) return false;
  Mark("standstill.read_awaited_new_promises");
  if (may_wait && promises.AwaitNewerThan(route.clock_doubted_at)) {
    tablets_.peers().PingSoon(replica.members());
  }
  return false;
}

// Whatever shows state without committing anything is a read, a failed condition too.
Executor::Result Executor::FinishRead(Replica& replica, const Call& call, bool may_wait,
                                      Reply& reply) {
  const Route& route = call.route;
  // After the value was read: the process may have been paused at any point before.
  if (!map_follower_.lease().IsHeld(context_.clock.Now()) && !Planted("read.needs_no_lease")) {
    return Hold(*route.slot);
  }
  if (!HoldsPromises(replica, route, may_wait) && !Planted("read.needs_no_promise")) {
    Mark("read.lacked_a_promise");
    if (!MissesOnlyABackup(replica, tablets_.peers(), context_.clock.Now()))
      return Hold(*route.slot);
    Mark("read.sent_to_the_hub");
    reply.Discard();
    return RedirectTo(replica.members().front(), call, reply);
  }
  if (transaction_.depends_on() == Version{} || Planted("read.shows_pending_entries")) return {};
  Mark("read.waited_for_a_pending_entry");
  if (may_wait) Hurry(*route.slot);
  return {ForCommit(transaction_.depends_on_slot(), transaction_.depends_on())};
}

// Only a current map shows a loss. An old one may call servers down that are back, or name donors
// that have rightly freed their copies since.
Executor::Result Executor::ReplyLost(Slot slot, Instant noticed_at, Reply& reply) {
  if (!map_follower_.IsCurrent(noticed_at) && !Planted("loss.trusts_an_old_map")) return Hold(slot);
  const Tablet* tablet = context_.map.FindTablet(slot);
  if (tablet != nullptr && AwaitsARestart(context_.map, *tablet)) return Hold(slot);
  Mark("request.cluster_down");
  reply.Error(fmt::format("CLUSTERDOWN too many copies of slot {} are out of reach", slot));
  return {};
}

// Holds the request whenever the owner is about to be this shard, or is about to change.
Executor::Result Executor::Redirect(const Call& call, Reply& reply) {
  const Slot slot = *call.route.slot;
  const Tablet* tablet = context_.map.FindTablet(slot);
  if (tablet == nullptr) return Hold(slot);
  if (HasLostItsLog(context_.map, *tablet, slot)) return ReplyLost(slot, Instant::min(), reply);
  const bool map_is_behind = tablets_.slots()[slot].fence > tablet->epoch;
  if (map_is_behind || tablet->Owner() == context_.self) return Hold(slot);
  if (Includes(tablet->members, context_.self)) {
    const bool will_serve = call.backups_may_read && !call.route.writes;
    if (will_serve || tablets_.peers().IsSilent(tablet->Owner())) return Hold(slot);
  }
  if (call.route.watches) {
    // A client would follow a redirect without its watches. Told of a change, it starts over.
    reply.NilArray();
    return {};
  }
  return RedirectTo(tablet->Owner(), call, reply);
}

Executor::Result Executor::RedirectTo(NodeId owner, const Call& call, Reply& reply) const {
  const Slot slot = *call.route.slot;
  // The server's directory sent the request here, so another shard has a newer map than this one.
  if (owner.server == self_.id) return Hold(slot);
  if (!context_.map.IsShown(owner.server)) return Hold(slot);
  const ServerInfo& server = *context_.map.FindServer(owner.server);
  if (IsPredecessor(server, self_)) return Hold(slot);
  if (call.may_be_relayed) return {{Wait::For::kRelay}};
  if (call.may_be_passed_on) return {{Wait::For::kPassage}};
  const ClientAddress primary = server.AddressForClients();
  reply.Error(fmt::format("MOVED {} {}:{}", slot, primary.host, primary.port));
  return {};
}

}  // namespace gimbal
