#include "shard/overdue_reads.h"

#include <algorithm>

#include "base/marks.h"
#include "scheduler/scheduler.h"
#include "shard/request_runner.h"

namespace gimbal {
namespace {

// Nearly every commit comes sooner, and costs no query and no second run.
constexpr Duration kPatience = 1ms;
// Only a broken connection loses messages.
constexpr Duration kRepeatInterval = 20ms;
// A reply's memory was allowed for when it was first made, so the second may not be much longer.
constexpr size_t kReplyGrowthMax = 4096;

bool IsStalled(const Replica& replica, const CommitReply& last_answer) {
  return replica.HasStarted() && !replica.log().empty() &&
         replica.commit() == last_answer.everywhere;
}

}  // namespace

void OverdueReads::Add(Request& request) {
  const Call& call = request.call;
  const SlotState& state = tablets_.slots()[*call.route.slot];
  // An incomplete copy may yet pull a part of a write that is pending here.
  const bool may_pass = call.ReadsKeys() && !request.at_shard.ordered && state.copy->IsComplete() &&
                        (!call.follows_a_write || Planted("overdue_read.passes_its_own_write"));
  const Instant now = services_.clock.Now();
  request.at_shard.read_in = state.replica->ref();
  request.at_shard.read_number = ++last_number_;
  groups_[state.replica->ref()].reads.emplace(last_number_, Read{&request, now, may_pass});
  next_deadline_ = std::min(next_deadline_, now + kPatience);
}

void OverdueReads::Remove(Request& request) {
  const auto group = groups_.find(request.at_shard.read_in);
  if (group != groups_.end()) group->second.reads.erase(request.at_shard.read_number);
}

void OverdueReads::OnReply(NodeId from, const CommitReply& reply) {
  Replica* replica = tablets_.replicas().Find(reply.tablet);
  if (replica == nullptr || !Includes(replica->members(), from)) return;
  replica->LearnEverywhere(reply.everywhere);
  tablets_.replicas().Touch(*replica);
  const auto found = groups_.find(reply.tablet);
  if (found == groups_.end()) return;
  Group& group = found->second;
  if (reply.id <= group.answer.id || reply.id > last_number_) return;
  group.answer = reply;
  if (Planted("overdue_read.trusts_an_earlier_query")) group.answer.id = last_number_;
  group.asked_at.reset();
}

void OverdueReads::Advance(Instant now) {
  next_deadline_ = Instant::max();
  Duration budget = Scheduler::kTurnBudget;
  for (auto at = groups_.begin(); at != groups_.end();) {
    // After a seal, the next owner tells what became of the entries.
    const Replica* replica = tablets_.replicas().Find(at->first);
    Group& group = at->second;
    if (replica == nullptr || (group.reads.empty() && !IsStalled(*replica, group.answer))) {
      at = groups_.erase(at);
      continue;
    }
    if (replica->commit() >= group.answer.everywhere && !PassConfirmed(group, budget)) {
      next_deadline_ = now;
    }
    next_deadline_ = std::min(next_deadline_, AskIfDue(*replica, group, now));
    ++at;
  }
}

bool OverdueReads::PassConfirmed(Group& group, Duration& budget) {
  while (budget > Duration{}) {
    const auto next = group.reads.upper_bound(group.tried_through);
    if (next == group.reads.end() || next->first > group.answer.id) return true;
    if (next == group.reads.begin()) {
      group.blocked.clear();
      group.deferred.clear();
    }
    group.tried_through = next->first;
    Request& request = *next->second.request;
    if (!next->second.may_pass) {
      Block(group, request);
    } else if (request.costly ||
               (request.call.follows && group.deferred.contains(request.from.get()))) {
      Defer(group, request);
    } else {
      budget -= Pass(group, request, Scheduler::kTurnBudget);
    }
  }
  return false;
}

void OverdueReads::PassCostly(Request& request) {
  const auto group = groups_.find(request.at_shard.read_in);
  if (group == groups_.end() || tablets_.replicas().Find(group->first) == nullptr) return;
  services_.run_queue.Charge(Pass(group->second, request, kRequestWorkMax));
}

Duration OverdueReads::Pass(Group& group, Request& request, Duration time_max) {
  if (request.call.follows && group.blocked.contains(request.from.get())) return {};
  std::string reply;
  const Executor::Rerun rerun = services_.executor.ReadPastPending(
      request.call, request.args.args(),
      {.time = time_max, .reply_bytes = request.reply.size() + kReplyGrowthMax}, reply);
  const Duration work = services_.executor.work();
  if (rerun == Executor::Rerun::kAnswered) {
    Mark("read.passed_an_overdue_entry");
    services_.runner.Answer(request, reply);
  } else if (rerun == Executor::Rerun::kOverBudget && time_max < kRequestWorkMax) {
    Defer(group, request);
  } else {
    Block(group, request);
  }
  return work;
}

void OverdueReads::Defer(Group& group, Request& request) {
  if (request.call.keeps_order) group.deferred.insert(request.from.get());
  services_.run_queue.Enqueue(request, RunQueue::Lane::kCostly);
}

void OverdueReads::Block(Group& group, const Request& request) {
  if (request.call.keeps_order && !Planted("overdue_read.passes_an_earlier_read")) {
    group.blocked.insert(request.from.get());
  }
}

Instant OverdueReads::AskIfDue(const Replica& replica, Group& group, Instant now) {
  const auto first = group.reads.upper_bound(group.answer.id);
  if (first == group.reads.end()) return Instant::max();
  Instant due = IsStalled(replica, group.answer) ? now : first->second.ran_at + kPatience;
  if (group.asked_at) due = *group.asked_at + kRepeatInterval;
  if (now < due) return due;
  const Message query =
      CommitQuery{replica.ref(), last_number_, replica.last(), replica.Everywhere()};
  for (const NodeId member : replica.members()) {
    if (member != services_.self) outbox_.Send(member, query);
  }
  group.asked_at = now;
  return now + kRepeatInterval;
}

}  // namespace gimbal
