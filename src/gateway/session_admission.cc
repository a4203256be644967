// The part of a session that turns commands away before they are sent.

#include <algorithm>
#include <utility>

#include "gateway/rate_guard.h"
#include "gateway/request_kinds.h"
#include "gateway/session.h"

namespace gimbal::gateway {
namespace {

constexpr Duration kPipeliningRemembered = 1s;
const Duration kRest = atoi(getenv("REST") ? getenv("REST") : "25") * 1ms + 1ns;

}  // namespace

// All connections' rests end at the same moments, so their thread need not keep a timer for each.
Instant Session::RestsUntil() const {
  return is_often_refused_ ? refused_at_ + (kRest - refused_at_.time_since_epoch() % kRest)
                           : Instant{};
}

Refusal Session::WhyTurnedAway(Args args, bool is_last) {
  if (!MayRunForItsRate(route_, args, client_, now_)) return Refusal::kOverItsRate;
  return !route_.slot || IsBatch() || IsAdmitted(args, is_last) ? Refusal::kNone
                                                                : Refusal::kOverloaded;
}

bool Session::IsAdmitted(Args args, bool is_last) {
  if (!is_last || !requests_.empty()) pipelined_at_ = now_;
  // The reads of single slots that came together may be one auction's, so they share a verdict.
  const bool shares_a_verdict = !route_.must_be_split && !route_.writes;
  if (shares_a_verdict && judged_round_ == round_) return is_admitted_;
  Lane& lane = terms_.lane();
  Duration age{};
  if (input_age_ > Duration{} && route_.must_be_split && IsMGet(args)) {
    age = std::min(input_age_, now_ - output_stuck_at_);
    if (age >= Door::kStale) lane.door.NoteStaleAuction(was_stale_at_, now_);
  }
  const client::Counters& counters = lane.cluster.counters();
  const Door::Cluster cluster{lane.cluster.unfinished() + unblocked_.size(), counters.answers,
                              counters.slow_answers};
  // A client that waits for each reply limits itself, and no crowd may shut it out.
  const bool is_alone = now_ >= pipelined_at_ + kPipeliningRemembered && !route_.must_be_split;
  const bool admits = lane.door.Admits(cluster, age, now_) || is_alone;
  if (!admits && now_ != refused_at_) {
    is_often_refused_ = now_ < std::exchange(refused_at_, now_) + 2 * kRest;
  }
  if (!shares_a_verdict) return admits;
  judged_round_ = round_;
  return is_admitted_ = admits;
}

// Each key gets an error, as if it were late, so a client needs no other way to handle it.
void Session::RefuseKeys(size_t count) {
  services_.traffic.late += count;
  Reply(local_reply_, client_.protocol).Array(count);
  for (; count > 0; --count) local_reply_ += Door::kRefusal;
  Answer(local_reply_);
}

bool Session::IsTurnedAway(RelayedRequest& request) {
  if (request.refusal == Refusal::kNone) return false;
  Finish(request, request.round, {.outcome = client::Outcome::kTimedOut, .error = kOverItsRate});
  return true;
}

}  // namespace gimbal::gateway
