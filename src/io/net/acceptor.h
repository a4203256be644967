#pragma once

#include <functional>

#include "io/loop/event_loop.h"
#include "io/net/socket.h"

namespace gimbal {

// Hands over each connection that arrives at a listening socket.
class Acceptor final : private Watcher {
 public:
  Acceptor(EventLoop& loop, Socket listener, std::function<void(Socket)> on_connection);
  ~Acceptor() override;

  // Closing the listener would reset them.
  void AcceptAllThatWait();

 private:
  void OnReady(Readiness ready) override;
  bool AcceptOne();
  void TurnOneAway();

  EventLoop& loop_;
  Socket listener_;
  std::function<void(Socket)> on_connection_;
  // Given up for a moment when the process has no descriptor left.
  Descriptor reserve_;
  Instant next_warning_;
};

}  // namespace gimbal
