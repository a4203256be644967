// The part of a session that stops a pipeline at a refusal.

#include "gateway/rate_guard.h"
#include "gateway/session.h"

namespace gimbal::gateway {

bool Session::IsStopped(RelayedRequest& request) {
  request.was_stopped = stops_.Stop(request, now_);
  if (!request.was_stopped) return false;
  Finish(request, request.round,
         {.outcome = client::Outcome::kTimedOut,
          .error = "an earlier request on this key or its slot was not run"});
  return true;
}

// Commands on one slot that were read together may be one auction's, so they share a verdict.
std::string_view Session::WhyTurnedAway(Args args) {
  if (!MayRunForItsRate(route_, args, client_, now_)) return kOverItsRate;
  if (!route_.slot || IsBatch()) return {};
  if (std::exchange(judged_round_, round_) != round_ || route_.must_be_split) {
    is_admitted_ = services_.door.Admits(now_);
  }
  return is_admitted_ ? std::string_view() : kOverloaded;
}

// As if each key of the MGET were late, but far more cheaply.
void Session::RefuseKeys(size_t count) {
  Reply reply(local_reply_, client_.protocol);
  reply.Array(count);
  services_.traffic.late += count;
  for (; count > 0; --count) reply.Raw("-TRYAGAIN 50 overloaded\r\n");
  Answer(local_reply_);
}

bool Session::IsTurnedAway(RelayedRequest& request) {
  if (request.refusal.empty()) return false;
  Finish(request, request.round, {.outcome = client::Outcome::kTimedOut, .error = request.refusal});
  return true;
}

// A late key of an MGET is not repeated. A read's deadline may be far shorter than a pause, and the
// write that its client sends next must not fail for it.
void Session::StopOthersIfRefused(const RelayedRequest& request, std::string_view reply) {
  if (!PipelineStops::InvitesARepeat(reply) || request.was_stopped ||
      request.form == Form::kElement)
    return;
  const bool is_brief = request.has_read_deadline && terms_.timeouts().read;
  stops_.Add(request, reply, now_, is_brief ? Duration{} : PipelineStops::kPipelinePause);
}

}  // namespace gimbal::gateway
