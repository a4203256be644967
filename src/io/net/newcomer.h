#pragma once

#include <memory>

#include "base/time.h"
#include "crypto/tls.h"
#include "io/net/socket.h"

namespace gimbal {

// A connection that is ready for its first request, which is still in its socket.
struct Newcomer {
  Socket socket;
  // Established, or null without TLS.
  std::unique_ptr<TlsSession> tls;
  Instant accepted_at;
};

}  // namespace gimbal
