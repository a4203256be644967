#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "base/time.h"
#include "wire/coverage.h"

namespace gimbal::gateway {

// The time in which a thread that is about to stop lets its clients go. A request that crosses the
// end of its connection fails, so a connection is not simply closed:
//
// - A client that follows MOVING is told of another gateway, and closes the connection itself.
// - Any other gets the end in the same packet as a reply that leaves nothing unanswered. A pool
//   sees it before the next request, and dials again.
// - One that is silent until the time is over is unlikely to speak at that very moment. In a
//   restart its earlier silence counts too, since the clients that have dialled again are waiting.
class Handover {
 public:
  // It takes the successors in turn, from the one at `first`.
  Handover(std::vector<ClientAddress> successors, size_t first, bool restarts, Instant now)
      : successors_(std::move(successors)), next_(first), restarts_(restarts), began_(now) {}

  bool restarts() const { return restarts_; }
  bool HasSuccessors() const { return !successors_.empty(); }
  const ClientAddress& NextSuccessor() { return successors_[next_++ % successors_.size()]; }

  bool IsOverFor(Instant heard_at, Instant now) const {
    return restarts_ && now - heard_at >= kTimeToSpeak;
  }
  bool IsOver(bool some_are_moving, Instant now) const {
    return now - began_ >= (some_are_moving ? kTimeToMove : kTimeToSpeak);
  }

 private:
  static constexpr Duration kTimeToSpeak = 1s;
  // To connect and log in, also in a crowd that uses TLS.
  static constexpr Duration kTimeToMove = 5s;

  std::vector<ClientAddress> successors_;
  size_t next_;
  bool restarts_;
  Instant began_;
};

}  // namespace gimbal::gateway
