#include "shard/executor.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/marks.h"
#include "command/table.h"

namespace gimbal {
namespace {

using View = SlotTransaction::View;

constexpr size_t kWritesKeptBytesMax = size_t{64} * 1024;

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

// A write that cannot be ordered is not run, since its work would be thrown away. A cheap one may
// turn out short, and may fit in the allowance without a claim.
bool WouldWaitForRoom(const Owner& owner, const Executor::Attempt& attempt) {
  if (attempt.budget.time == kRequestWorkMax) return !owner.CanOrder() || owner.AwaitsClaim();
  return !owner.CanOrder() && !owner.CanOrderShort();
}

// No member of some epoch that may have served is left to say what it committed.
bool HasLostItsLog(const ClusterMap& map, const Tablet& tablet, Slot slot) {
  const auto all_down = [&](const Nodes& nodes) {
    return std::ranges::none_of(nodes, [&](NodeId node) { return map.IsLive(node.server); });
  };
  if (tablet.accept_loss && !tablet.started) return false;
  return all_down(tablet.members) || std::ranges::any_of(tablet.history, [&](const Membership& m) {
           return m.slots.Contains(slot) && all_down(m.members);
         });
}

WorkBudget Small(WorkBudget budget) {
  constexpr size_t kSmallReplyBytesMax = size_t{64} * 1024;
  budget.reply_bytes = std::min(budget.reply_bytes, kSmallReplyBytesMax);
  budget.small_only = true;
  return budget;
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
  // No connection is charged for the transaction's writes, so large ones must not stay until the
  // next request.
  if (transaction_.WrittenBytes() > kWritesKeptBytesMax) transaction_.DiscardWrites();
  if (result.IsAnswered() || result.ordered) return result;

  if (HasNotRun(result.wait) || !attempt.may_wait) out.resize(begin);
  if (!attempt.may_wait) result = ReplyOverloaded(reply);
  return result;
}

Executor::Result Executor::TryRead(const Call& call, Args args, WorkBudget budget,
                                   std::string& out) {
  work_ = {};
  const SlotState& state = tablets_.slots()[*call.route.slot];
  if (!Serves(state.replica, call) || !state.copy->IsComplete()) return Hold(*call.route.slot);
  const size_t begin = out.size();
  const Result result =
      RunAtMember(call, args, {.budget = budget, .may_wait = false, .multiplexed = true}, out);
  if (!result.IsAnswered()) out.resize(begin);
  return result;
}

bool Executor::Execute(const Call& call, Args args, View view, const WorkBudget& budget,
                       std::string& out) {
  const Slot slot = *call.route.slot;
  const SlotState& state = tablets_.slots()[slot];
  Reply reply(out, call.protocol);
  counted_ = call.route.command == nullptr ? nullptr : &commands_.Of(*call.route.command);
  const bool is_timed = counted_ != nullptr && counted_->IsSampleDue();
  const Instant began = is_timed ? context_.clock.Now() : Instant{};
  transaction_.Begin(*state.replica, slot, *state.copy, view);
  const MeteredRun run = Commands::RunOnSlot(call.route, args, transaction_, reply,
                                             call.small_only ? Small(budget) : budget);
  if (is_timed) sampled_time_ = context_.clock.Now() - began;
  work_ += run.work;
  return !run.stopped;
}

Executor::Result Executor::RunAtMember(const Call& call, Args args, const Attempt& attempt,
                                       std::string& out) {
  const Slot slot = *call.route.slot;
  SlotState& state = tablets_.slots()[slot];
  Replica& replica = *state.replica;
  const size_t begin = out.size();
  Reply reply(out, call.protocol);
  if (!state.copy->IsComplete()) {
    const Fill& fill = *tablets_.fills().Find(replica.ref());
    if (fill.IsLost(slot)) return ReplyLost(slot, fill.lost_at, reply);
  }

  // Serves() lets a write through only at the owner.
  if (call.route.writes && call.route.procedure == nullptr &&
      WouldWaitForRoom(*replica.AsOwner(), attempt)) {
    return HoldForRoom(slot);
  }
  if (call.route.writes && attempt.budget.time == kRequestWorkMax) expirer_.CatchUp(slot);

  const bool may_skip_pending = replica.IsOwner()
                                    ? replica.HasStarted() || state.copy->sole_owner ||
                                          Planted("read.skips_inherited_entries")
                                    : Planted("read.backup_skips_pending_entries");
  const bool latest = call.route.writes || attempt.follows_pending || !may_skip_pending;
  if (!Execute(call, args, latest ? View::kLatest : View::kCommitted, attempt.budget, out))
    return {.costly = true};
  if (!latest && transaction_.wrote()) {
    // The read met an expired key and became a write, which must build on the whole log.
    out.resize(begin);
    if (!Execute(call, args, View::kLatest, attempt.budget, out)) return {.costly = true};
  }
  if (transaction_.missed_slot()) return Hold(slot);
  if (!transaction_.missed().empty()) {
    out.resize(begin);
    ++replica.traffic().misses;
    return PullMissedKeys(call.route, attempt, reply);
  }
  // A SCAN makes one shard after another look hot, and the balancer must not chase it.
  if (call.route.procedure == nullptr) Count(call, attempt, state);
  if (!transaction_.wrote()) return FinishRead(call, args, replica, attempt.may_wait);

  Owner* owner = replica.AsOwner();
  if (owner == nullptr) {
    Mark("read.sent_to_owner_to_expire");
    out.resize(begin);
    return RedirectTo(replica.members().front(), slot, reply);
  }
  const Admission::Verdict verdict = Admit(*owner, attempt);
  if (verdict == Admission::Verdict::kNow) {
    CountFinalRun(call, args);
    return Order(*owner, slot);
  }
  if (verdict == Admission::Verdict::kLater) return HoldForRoom(slot);
  out.resize(begin);
  reply.Error("OOM command not allowed: a server that holds this key is at its memory limit");
  return {};
}

void Executor::Count(const Call& call, const Attempt& attempt, SlotState& state) const {
  TabletTraffic& traffic = state.replica->traffic();
  ++(transaction_.wrote() ? state.writes : state.reads);
  state.multiplexed_reads += attempt.multiplexed && !transaction_.wrote();
  ++(transaction_.wrote() ? traffic.writes : traffic.reads);
  traffic.skipping += call.skips_filling;
  traffic.exposed += transaction_.looked_up() && !call.skips_filling;
}

void Executor::CountFinalRun(const Call& call, Args args) {
  expired_keys_ += transaction_.expired_keys();
  if (counted_ == nullptr) return;
  const Command& command = *call.route.command;
  if (!call.route.writes && !command.reads_whole_slot) {
    hits_ += transaction_.hits();
    misses_ += transaction_.misses();
  }
  if (counted_->IsSampleDue()) [[unlikely]] {
    // A request that carries others, such as EXEC, has no key at a fixed place.
    if (command.carries <= Carries::kScript && !command.reads_whole_slot &&
        command.keys.first != 0) {
      hot_keys_.Note(*call.route.slot, args[command.keys.first], counted_->weight);
    }
    counted_->NoteSample(sampled_time_);
  }
  counted_->NoteCall();
}

Admission::Verdict Executor::Admit(Owner& owner, const Attempt& attempt) {
  const bool fits = owner.CanOrder() || owner.CanOrderShort(transaction_.WrittenBytes());
  if (!fits || !attempt.may_wait) return Admission::Verdict::kLater;
  tablets_.replicas().Touch(owner);
  return owner.Admit(transaction_.MemoryDemand());
}

Executor::Result Executor::PullMissedKeys(const Route& route, const Attempt& attempt,
                                          Reply& reply) {
  if (!attempt.may_wait || tablets_.key_puller().IsFull()) return ReplyOverloaded(reply);
  const Slot slot = *route.slot;
  const auto& missed = transaction_.missed();
  // Several keys may come in different turns, and a write may yet have to wait for room.
  // A page leads to others, which come later still.
  const bool is_last = missed.size() == 1 && missed.front().key().space != KeySpace::kPage;
  const auto use = is_last && !route.writes ? KeyPuller::Use::kOnce : KeyPuller::Use::kLasting;
  for (const MissedKey& key : missed) tablets_.key_puller().Want(slot, key, use);
  return {{Wait::For::kKey, slot, missed.back().hash()}};
}

// A write needs no lease: it commits only in the epoch's order, with every member's consent.
Executor::Result Executor::Order(Owner& owner, Slot slot) {
  owner.Order(transaction_.TakeEntry());
  if (Planted("write.acknowledged_before_commit")) return {};
  return {ForCommit(slot, owner.last()), true};
}

// Any request that shows state without committing anything is a read, including a write whose
// condition failed.
Executor::Result Executor::FinishRead(const Call& call, Args args, Replica& replica,
                                      bool may_wait) {
  const Slot slot = *call.route.slot;
  // The leases are checked after the value was read, because the process may have been paused at
  // any point before.
  if (!replica.leases().HoldsAll(context_.clock.Now()) && !Planted("read.needs_no_lease")) {
    Mark("read.lacked_a_lease");
    return Hold(slot);
  }
  const bool waits =
      transaction_.depends_on() != Version{} && !Planted("read.shows_pending_entries");
  if (!waits || may_wait) CountFinalRun(call, args);
  if (!waits) return {};
  Mark("read.waited_for_a_pending_entry");
  if (Backup* backup = replica.AsBackup(); backup != nullptr && may_wait) {
    backup->AskForCommit();
    tablets_.replicas().Touch(replica);
  }
  return {ForCommit(slot, transaction_.depends_on())};
}

// Only a current map shows a loss. An old one may call servers down that are back, or name donors
// that have rightly freed their copies since.
Executor::Result Executor::ReplyLost(Slot slot, Instant noticed_at, Reply& reply) {
  if (!map_follower_.IsCurrent(noticed_at) && !Planted("loss.trusts_an_old_map")) return Hold(slot);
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
  return RedirectTo(tablet->Owner(), slot, reply);
}

Executor::Result Executor::RedirectTo(NodeId owner, Slot slot, Reply& reply) const {
  if (!context_.map.IsLive(owner.server)) return Hold(slot);
  const ServerInfo& server = *context_.map.FindServer(owner.server);
  reply.Error(fmt::format("MOVED {} {}:{}", slot, server.host, server.ClientPort(owner.shard)));
  return {};
}

}  // namespace gimbal
