// The part of a session that stops a pipeline at a refusal.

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
