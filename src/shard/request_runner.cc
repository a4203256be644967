#include "shard/request_runner.h"

#include <fmt/format.h>

#include <mutex>
#include <utility>

#include "base/marks.h"
#include "shard/forwarder.h"
#include "shard/overdue_reads.h"
#include "shard/read_relay.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

constexpr size_t kSmallRequestBytes = 4096;

// Most replies fit, and would otherwise grow to their size in two steps.
constexpr size_t kUsualReplyBytes = 319;
// A reply this short takes about the memory that its request was charged for.
constexpr size_t kShortReplyBytes = 1024;
// Well above what makes a connection stop reading requests.
constexpr size_t kUnreadBytesMax = size_t{4} * 1024 * 1024;
// Sending a request back refuses nothing, so it can be done sooner.
constexpr size_t kUnreadInOrderBytesMax = kUnreadBytesMax / 2;

// Enough large writes of one pipeline to fill a round trip to the backups.
constexpr uint32_t kCostlyInFlightMax = 8;

constexpr Duration kCommitTimeUnderLoad = kHoldMax / 3;

std::string_view WhyTimedOut(const Request& request) {
  const Wait::For what = request.at_shard.wait.what;
  if (what == Wait::For::kKey) return "the key has not arrived yet";
  if (request.at_shard.awaits_fill) return kSlotIsFilling;
  if (what == Wait::For::kRoomForReplies || (what == Wait::For::kNothing && request.costly)) {
    return kTooManyAhead;
  }
  return "the tablet's members are not all reachable";
}

// A count waits only for the last of the entries that it read. In their own epoch that commits them
// all, but a handover that splits the tablet decides on each part's log by itself.
bool OutlivedItsEpoch(const Request& request, const SlotTable& slots) {
  if (!request.call.route.spans_slots) return false;
  const Wait& wait = request.at_shard.wait;
  const Replica* replica = slots[wait.slot].replica;
  return replica == nullptr || replica->ref().epoch != EpochOf(Version{wait.value});
}

std::optional<WrittenSlots::Write> WriteToAwait(const SlotTable& slots, Slot slot, ProvenCommit at,
                                                std::optional<Version> own_entry) {
  const Replica* replica = slots[slot].replica;
  if (!own_entry && Planted("waitaof.overlooks_a_repeat")) return std::nullopt;
  Version committed = at.version();
  if (own_entry && Planted("waitaof.takes_an_entry_for_a_commit_point")) committed = *own_entry;
  if (!own_entry && replica != nullptr && replica->IsOwner()) {
    committed = std::max(committed, slots[slot].CommitOf(*slots[slot].copy));
  }
  if (committed == Version{}) return std::nullopt;
  const bool is_current = replica != nullptr && replica->ref().epoch == EpochOf(committed);
  return {{slot, is_current ? replica->ref().slots : SlotRange{slot, slot},
           own_entry ? Previous(*own_entry) : Version{}, committed}};
}

UncertainWrites::Write UncertainWriteOf(const Wait& wait, const SlotTable& slots) {
  const Version entry{wait.value};
  UncertainWrites::Write write{.slot = wait.slot, .after = Previous(entry), .entry = entry};
  if (Replica* replica = slots[wait.slot].replica; replica != nullptr && replica->IsOwner()) {
    write.owners_commit = static_cast<Owner*>(replica)->WatchCommit();
  }
  return write;
}

bool IsAnOrderedFollower(const Request& request) {
  const Call& call = request.call;
  return call.follows && request.at_shard.ordered && call.route.writes;
}

std::pair<const ReturnAddress*, Slot> PipelineOf(const Request& request) {
  return {request.from.get(), *request.call.route.slot};
}

size_t UnreadBytes(const ReturnAddress& from, ShardGroup& group) {
  return from.bytes_on_the_way.load(std::memory_order_relaxed) +
         from.bytes_unsent.load(std::memory_order_relaxed) + group.inbox(from.shard).reply_bytes();
}

}  // namespace

void Request::RunSlice() { at_shard.runner->Attempt(*this); }

std::optional<WrittenSlots::Write> RequestRunner::EarlierWrites(Slot slot) const {
  return WriteToAwait(services_.executor.slots(), slot, {}, /*own_entry=*/std::nullopt);
}

Executor::Result RequestRunner::RunAtOnce(const Call& call, Args args, std::string& out) {
  return Execute(call, args, {services_.run_queue.RequestBudget(), MayWait(call, args)}, out);
}

void RequestRunner::Keep(std::unique_ptr<Request> request, const Executor::Result& result) {
  Await(Enter(std::move(request)), result);
}

void RequestRunner::Run(std::unique_ptr<Request> request) { Attempt(Enter(std::move(request))); }

Request& RequestRunner::Enter(std::unique_ptr<Request> request) {
  request->at_shard = {.runner = this};
  return services_.waitlist.Enter(std::move(request));
}

void RequestRunner::Attempt(Request& request) {
  if (request.state == Request::State::kAwaitingCommit) {
    return services_.overdue_reads.PassCostly(request);
  }
  RunQueue& run_queue = services_.run_queue;
  if (request.IsStopped(services_.clock)) {
    run_queue.Charge({});
    return Complete(request);
  }
  if (MustGoBack(request)) return SendBack(request);
  if (order_.MustFollow(request)) {
    Mark("request.followed_a_held_one");
    run_queue.Charge({});
    return HoldOrRefuse(request);
  }
  if ((request.costly && !run_queue.IsServingCostly()) || run_queue.SliceIsSpent()) {
    request.at_shard.delayed_by_load |= request.costly;
    run_queue.Enqueue(request,
                      request.costly ? RunQueue::Lane::kCostly : RunQueue::Lane::kPipelines);
    return HoldOrRefuse(request);
  }
  // Under overload every write is run near its deadline, and would end as UNCERTAIN. A
  // procedure decides for itself when to stop, since refusing a step does not undo the others.
  const Route& route = request.call.route;
  if (request.at_shard.delayed_by_load && route.writes && route.procedure == nullptr &&
      services_.clock.Now() > request.deadline - kCommitTimeUnderLoad) {
    return GiveUp(request, kTooManyAhead);
  }
  Execute(request);
}

bool RequestRunner::MustGoBack(const Request& request) const {
  const uint16_t self = services_.self.shard;
  const ReturnAddress& from = *request.from;
  if (from.closed && request.at_shard.was_held) return true;
  if (from.reaches_siblings &&
      services_.group.directory().ShardOf(*request.call.route.slot, self) != self) {
    Mark("request.followed_its_slot_to_a_sibling");
    return true;
  }
  if (!request.call.keeps_order || request.call.ahead == 0) return false;
  return (from.recalled && !Planted("request.overtakes_one_sent_back")) ||
         UnreadBytes(from, services_.group) > kUnreadInOrderBytesMax;
}

void RequestRunner::Execute(Request& request) {
  const Call& call = request.call;
  Executor::Attempt attempt{services_.run_queue.RequestBudget(),
                            request.at_shard.was_held || MayWait(call, request.args.args())};
  const size_t unread = call.keeps_order ? 0 : UnreadBytes(*request.from, services_.group);
  const bool is_congested = uncharged_bytes_ + unread > kUnreadBytesMax;
  if (is_congested) {
    attempt.budget.reply_bytes = kShortReplyBytes;
    attempt.budget.is_congested = true;
    attempt.budget.waits_for_room = call.keeps_order;
  }
  std::unique_lock step(request.from->procedure_mutex, std::defer_lock);
  if (call.route.procedure != nullptr) {
    step.lock();
    if (request.from->closed) {
      step.unlock();
      return SendBack(request);
    }
  }
  if (!call.route.writes) request.reply.reserve(kUsualReplyBytes);
  Executor::Result result = Execute(call, request.args.args(), attempt, request.reply);
  const bool stands_for_earlier_writes = call.StandsForEarlierWrites();
  step = {};

  if (result.IsAnswered()) {
    if (stands_for_earlier_writes) request.written = EarlierWrites(*call.route.slot);
    return Complete(request);
  }
  if (result.wait.what == Wait::For::kPassage) {
    request.call.was_found_elsewhere = true;
    return SendBack(request);
  }
  // An earlier read may have seen a pending entry, which the other server could read past.
  if (result.wait.what == Wait::For::kRelay && call.follows &&
      services_.waitlist.AnyAwaitsACommitIn(*call.route.slot) &&
      !Planted("relay.passes_a_read_of_a_pending_entry")) {
    Mark("relay.awaited_an_earlier_read");
    return SendBack(request);
  }
  if (result.costly && is_congested && request.costly) {
    result = {.wait = {Wait::For::kRoomForReplies}};
  }
  // Otherwise a pipeline of costly requests would use up their time in this shard's queue.
  if (result.costly && call.keeps_order && call.ahead >= kCostlyInFlightMax &&
      !request.at_shard.was_held) {
    request.costly = true;
    return SendBack(request);
  }
  Await(request, result);
  if (request.reply.size() > kShortReplyBytes) {
    request.at_shard.uncharged_bytes = request.reply.capacity();
    uncharged_bytes_ += request.at_shard.uncharged_bytes;
  }
}

Executor::Result RequestRunner::Execute(const Call& call, Args args,
                                        const Executor::Attempt& attempt, std::string& out) {
  const Executor::Result result = services_.executor.Run(call, args, attempt, out);
  services_.run_queue.Charge(services_.executor.work());
  services_.commands.counts().NoteWork(call.route.counted_as, services_.executor.work());
  return result;
}

// Other connections cannot fill the waitlist so far that one small request at a time is refused.
bool RequestRunner::MayWait(const Call& call, Args args) const {
  if (!services_.waitlist.IsFull()) return true;
  if (call.ahead > 0) return false;
  size_t bytes = 0;
  for (const std::string_view arg : args) bytes += sizeof arg + arg.size();
  return bytes <= kSmallRequestBytes;
}

void RequestRunner::Await(Request& request, const Executor::Result& result) {
  Request::AtShard& state = request.at_shard;
  state.ordered = result.ordered;
  state.awaits_fill = result.awaits_fill;
  state.delayed_by_load |= result.costly || result.lacks_room;
  if (result.log_end != Version{}) request.call.log_end = result.log_end;
  if (result.wait.what == Wait::For::kKey) request.call.earlier = services_.executor.runs();
  request.costly |= result.costly;
  const bool is_relayed = result.wait.what == Wait::For::kRelay;
  services_.waitlist.Await(request, is_relayed ? services_.read_relay.Send(request) : result.wait);
  if (result.costly) services_.run_queue.Enqueue(request, RunQueue::Lane::kCostly);
  if (result.wait.what != Wait::For::kCommit) return Hold(request);
  request.state = Request::State::kAwaitingCommit;
  LeaveOrder(request);
  if (IsAnOrderedFollower(request)) {
    Followers& followers = followers_[PipelineOf(request)];
    followers = {followers.count + 1, state.serial};
  }
  if (!request.call.ReadsKeys()) request.args.Clear();
  if (!request.call.route.writes) services_.overdue_reads.Add(request);
  Recount(request);
  if (request.costly && request.from->shard == services_.self.shard) {
    request.from->requester.OnCostlyRequestRan(request);
  }
}

void RequestRunner::HoldOrRefuse(Request& request) {
  if (request.at_shard.was_held || MayWait(request.call, request.args.args())) return Hold(request);
  Reply reply(request.reply, request.call.protocol);
  Executor::ReplyOverloaded(reply);
  Complete(request);
}

void RequestRunner::Hold(Request& request) {
  request.state = Request::State::kHeld;
  request.at_shard.was_held = true;
  order_.Add(request);
  Recount(request);
}

void RequestRunner::Recount(Request& request) {
  // A run whose reply was discarded may have left a buffer of megabytes.
  if (request.reply.capacity() > kUsualReplyBytes + 2 * request.reply.size()) {
    request.reply.shrink_to_fit();
  }
  services_.waitlist.Recount(request);
}

void RequestRunner::LeaveOrder(Request& request) {
  order_.Remove(request, [this](Request& follower) {
    services_.run_queue.Enqueue(follower, RunQueue::Lane::kReady);
  });
}

std::unique_ptr<Request> RequestRunner::Leave(Request& request) {
  LeaveOrder(request);
  services_.run_queue.Remove(request);
  if (IsAnOrderedFollower(request)) {
    const auto found = followers_.find(PipelineOf(request));
    if (found != followers_.end() && --found->second.count == 0) followers_.erase(found);
  }
  if (request.at_shard.read_number != 0) services_.overdue_reads.Remove(request);
  std::unique_ptr<Request> left = services_.waitlist.Leave(request);
  if (const size_t freed = left->at_shard.uncharged_bytes; freed > 0) {
    uncharged_bytes_ -= freed;
    if (uncharged_bytes_ <= kUnreadBytesMax) services_.waitlist.OnRoomForReplies();
  }
  return left;
}

void RequestRunner::Complete(Request& request) {
  const bool is_step = request.call.route.procedure != nullptr;
  if (std::exchange(request.state, Request::State::kAnswered) != Request::State::kUnsent) {
    request.waited = services_.clock.Now() - request.arrived;
    if (!is_step) services_.meters.NoteWaited(*request.waited, request.at_shard.was_held);
  } else if (!is_step) {
    ++services_.meters.answered_this_turn;
  }
  if (request.reply.capacity() > kShortReplyBytes) Recount(request);
  services_.forwarder.Return(Leave(request));
}

void RequestRunner::Answer(Request& request, std::string_view reply) {
  request.reply = reply;
  Complete(request);
}

// Once it has run it holds nothing back. Any request may then pass a write, and leave no trace.
bool RequestRunner::MayHaveBeenPassed(const Request& request) const {
  const Call& call = request.call;
  if (request.state != Request::State::kAwaitingCommit || !call.MayBeStopped()) return false;
  if (call.route.watches) return false;
  if (call.route.writes) return true;
  const auto found = followers_.find(PipelineOf(request));
  return found != followers_.end() && found->second.last_serial > request.at_shard.serial;
}

void RequestRunner::GiveUp(Request& request, std::string_view why) {
  request.reply.clear();
  Reply reply(request.reply, request.call.protocol);
  const bool writes = request.call.route.writes;
  const bool is_uncertain = writes && request.at_shard.ordered
                                ? !Planted("write.refused_after_ordering")
                                : MayHaveBeenPassed(request);
  if (is_uncertain && !writes) {
    reply.Error(fmt::format("UNCERTAIN a repeat of this read may show later writes: {}", why));
  } else if (is_uncertain) {
    reply.Error(fmt::format("UNCERTAIN the write may or may not be applied: {}", why));
    if (!Planted("waitaof.overlooks_an_uncertain_write")) {
      request.uncertain = std::make_unique<UncertainWrites::Write>(
          UncertainWriteOf(request.at_shard.wait, services_.executor.slots()));
    }
  } else {
    ReplyTryAgain(reply, why);
  }
  Complete(request);
}

void RequestRunner::SendBack(Request& request) {
  Mark("request.sent_back");
  services_.run_queue.Charge({});
  if (request.call.keeps_order) request.from->recalled = true;
  request.state = Request::State::kUnsent;
  std::string().swap(request.reply);
  services_.forwarder.Return(Leave(request));
}

void RequestRunner::DropClosed() {
  for (Request* request : services_.waitlist.OfClosedConnections()) {
    // Later ones may still be on their way here.
    if (request->state == Request::State::kHeld) request->from->recalled = true;
    Leave(*request);
  }
}

void RequestRunner::OnWaitEnded(Request& request, End end) {
  if (end == End::kWoken) return services_.run_queue.Enqueue(request, RunQueue::Lane::kReady);
  if (end == End::kTimedOut) {
    request.timed_out = true;
    return GiveUp(request, WhyTimedOut(request));
  }
  const SlotTable& slots = services_.executor.slots();
  if (end == End::kAbandoned || OutlivedItsEpoch(request, slots)) {
    return GiveUp(request, "the tablet changed hands");
  }
  if (const Wait& wait = request.at_shard.wait; request.call.route.writes) {
    request.written =
        WriteToAwait(slots, wait.slot, request.at_shard.committed_at,
                     request.at_shard.ordered ? std::optional(Version{wait.value}) : std::nullopt);
  }
  Complete(request);
}

}  // namespace gimbal
