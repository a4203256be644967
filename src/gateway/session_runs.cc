// The part of a session that sends a slot's waiting requests together.

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "gateway/session.h"

namespace gimbal::gateway {
namespace {

using client::Outcome;
using State = RelayedRequest::State;

// Half of the reply at which a server calls the run large.
constexpr size_t kRunsReplyBytesMax = 32 * kKiB;

}  // namespace

Run Session::GatherRun(RelayedRequest& first) {
  Run run(first, terms_.lane().cluster.has_only_current_servers());
  // Each request must be put to the stops by itself.
  if (first.followers.empty() || !stops_.empty()) return run;
  const size_t size_max = std::min(run_size_max_, kRunsReplyBytesMax / (last_reply_bytes_ + 1));
  while (RelayedRequest* next = run.size() < size_max ? run.Candidate() : nullptr) {
    ReviewDeadline(*next);
    // The run ends with its first request's time, which must be at least half of any other's.
    if (next->deadline < first.deadline || next->deadline - first.deadline > first.deadline - now_)
      break;
    run.Add(*next);
  }
  return run;
}

void Session::FinishRun(RelayedRequest& first, const client::Result& result) {
  absl::InlinedVector<RelayedRequest*, Run::kSizeMax> members{&first};
  for (const size_t size = std::exchange(first.run_size, 1); members.size() < size;)
    members.push_back(members.back()->followers.front());

  const bool has_replies =
      result.outcome == Outcome::kOk && result.reply->elements.size() == members.size();
  // Those that are left wait as if they had not been sent.
  size_t answered = 0;
  if (has_replies) {
    answered = members.size();
    run_size_max_ = std::min(run_size_max_ + 1, Run::kSizeMax);
  } else if (result.outcome == Outcome::kTimedOut) {
    answered = 1;
  } else if (result.outcome == Outcome::kRefused) {
    // The refusal may be one request's, or only for their sum.
    run_size_max_ = members.size() / 2;
  } else {
    // A read that was repeated might see the writes behind it.
    const auto last_write =
        std::ranges::find_if(members | std::views::reverse, &RelayedRequest::writes);
    answered = std::max<size_t>(last_write.base() - members.begin(), 1);
  }
  for (RelayedRequest* member : members | std::views::drop(answered))
    member->state = State::kBlocked;
  if (answered == 0) unblocked_.push_front(&first);
  const client::Result failure{
      .outcome = result.outcome == Outcome::kTimedOut ? Outcome::kTimedOut : Outcome::kUncertain,
      .error = result.error};
  for (size_t i = 0; i < answered; ++i) {
    // No later read has this result: all were parsed after round 0.
    Finish(*members[i], /*sent_in_round=*/0,
           has_replies ? Run::ResultOf(result.reply->elements[i]) : failure);
  }
}

}  // namespace gimbal::gateway
