// How long a session's requests may go on that have no single timeout.

#include <algorithm>
#include <utility>

#include "base/wait_aof.h"
#include "proxy/session.h"

namespace gimbal::proxy {

void Session::NoteEndOfInput() {
  if (!std::exchange(client_.input_ended, true)) input_ended_at_ = services_.clock.Now();
}

// A flush must outlast neither its client, nor that one's deadline, nor the proxy. A client that
// has hung up looks like one that has closed only its sending half, so it gets one more timeout.
Duration Session::TimeLeftForFlush(Instant too_old_at) const {
  if (link_ == nullptr) return {};
  const Instant left_by =
      client_.input_ended ? input_ended_at_ + services_.timeouts.request : Instant::max();
  return std::min({too_old_at, left_by, services_.answer_by}) - services_.clock.Now();
}

// WAITAOF has its own timeout, but must outlast neither its client nor the proxy.
Duration Session::TimeLeftForDisks(Instant began) const {
  if (link_ == nullptr) return {};
  const Instant end = client_.input_ended ? began + kDiskWaitAfterHangUp : Instant::max();
  return std::min(end, services_.answer_by) - services_.clock.Now();
}

}  // namespace gimbal::proxy
