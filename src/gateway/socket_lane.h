#pragma once

#include <memory>
#include <string>

#include "client/net/reactor.h"
#include "gateway/inside.h"
#include "gateway/lanes.h"
#include "io/loop/event_loop.h"

namespace gimbal::gateway {

// How one lane reaches the servers. From inside a server it dials them as their peers do. Its
// connections wake a thread's loop.
class Network final : public client::Reactor, private Watcher {
 public:
  // `inside` is null in a proxy, and must otherwise outlive it.
  Network(EventLoop& loop, const Inside* inside, bool proves_the_secret);
  ~Network() override { loop_.Forget(descriptor()); }

  // The same name must be in the client's Login.
  static constexpr const char* kServersOwnTls = "(the server's own)";

  std::unique_ptr<client::Stream> NewStream(client::Stream::Listener& listener) override;
  size_t CountAddresses(const std::string& host) override;
  bool LookUpAhead(const std::string& host) override;
  // It never waits, and looks for input only if the loop has found some or an alarm is due.
  void Poll(Duration wait) override;
  bool has_news() const { return has_news_; }

 private:
  void OnReady(Readiness /*ready*/) override { has_news_ = true; }

  EventLoop& loop_;
  const Inside* const inside_;
  const bool proves_the_secret_;
  // At first, the request for the map is waiting to be sent.
  bool has_news_ = true;
};

// A lane with real connections.
class SocketLane {
 public:
  SocketLane(EventLoop& loop, client::Options options, const Inside* inside,
             bool proves_the_secret);

  Lane& lane() { return lane_; }
  const client::Client& cluster() const { return cluster_; }
  // It costs no system call if there is nothing to do.
  void Poll();
  Duration NextTimeout() const { return network_.has_news() ? Duration{} : cluster_.NextTimeout(); }

 private:
  Network network_;
  client::Client cluster_;
  Lane lane_{cluster_};
};

}  // namespace gimbal::gateway
