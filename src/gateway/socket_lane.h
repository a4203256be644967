#pragma once

#include <memory>
#include <string>

#include "client/net/reactor.h"
#include "gateway/inside.h"
#include "gateway/lanes.h"
#include "io/loop/event_loop.h"

namespace gimbal::gateway {

// How one lane reaches the servers. From inside a server it dials them as their peers do.
class Network final : public client::Reactor {
 public:
  // `inside` is null in a proxy, and must otherwise outlive it.
  Network(const Inside* inside, bool proves_the_secret);

  // The same name must be in the client's Login.
  static constexpr const char* kServersOwnTls = "(the server's own)";

  std::unique_ptr<client::Stream> NewStream(client::Stream::Listener& listener) override;
  size_t CountAddresses(const std::string& host) override;
  bool LookUpAhead(const std::string& host) override;

 private:
  const Inside* const inside_;
  const bool proves_the_secret_;
};

// A lane with real connections, which wake a thread's loop.
class SocketLane final : private Watcher {
 public:
  SocketLane(EventLoop& loop, client::Options options, const Inside* inside,
             bool proves_the_secret);
  ~SocketLane() override { loop_.Forget(network_.descriptor()); }

  Lane& lane() { return lane_; }
  const client::Client& cluster() const { return cluster_; }
  // It costs no system call if there is nothing to do.
  void Poll();
  Duration NextTimeout() const { return has_news_ ? Duration{} : cluster_.NextTimeout(); }

 private:
  void OnReady(Readiness /*ready*/) override { has_news_ = true; }

  EventLoop& loop_;
  Network network_;
  client::Client cluster_;
  Lane lane_{cluster_};
  // At first, the request for the map is waiting to be sent.
  bool has_news_ = true;
};

}  // namespace gimbal::gateway
