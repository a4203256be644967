// How long a session's requests may go on that have no single timeout.

#include <algorithm>
#include <utility>

#include "base/wait_aof.h"
#include "proxy/session.h"

namespace gimbal::proxy {

void Session::NoteEndOfInput() {
  if (!std::exchange(client_.input_ended, true)) input_ended_at_ = services_.clock.Now();
}

// No request outlasts its connection or the proxy.
Duration Session::TimeLeftUntil(Instant end) const {
  if (link_ == nullptr) return {};
  return std::min(end, services_.answer_by) - services_.clock.Now();
}

// A client that has hung up looks like one that has closed only its sending half, so it gets one
// more timeout.
Duration Session::TimeLeftForFlush(Instant too_old_at) const {
  const Instant left_by =
      client_.input_ended ? input_ended_at_ + services_.timeouts.request : Instant::max();
  return TimeLeftUntil(std::min(too_old_at, left_by));
}

// WAITAOF also has its own timeout.
Duration Session::TimeLeftForDisks(Instant began) const {
  return TimeLeftUntil(client_.input_ended ? began + kDiskWaitAfterHangUp : Instant::max());
}

}  // namespace gimbal::proxy
