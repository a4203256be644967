#pragma once

// Sends the workload through the client library, so that the judge sees what an application would:
// the library's choice among copies, its second attempts and its repeated writes.

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "check/workload/commands.h"
#include "gimbal/client.h"
#include "io/loop/event_loop.h"
#include "io/net/address.h"

namespace gimbal::check {

class LibraryLink final : private Watcher {
 public:
  // Gets the result as a server would have put it in RESP. It is called only from Poll().
  using Callback = std::function<void(std::string_view reply)>;

  LibraryLink(EventLoop& loop, const std::vector<Endpoint>& seeds, const client::Login& login);
  ~LibraryLink() override { loop_.Forget(client_.descriptor()); }

  // The GETs between two polls go as one MultiGet().
  void Send(const Command& command, Callback callback);
  void Poll();

  const client::Client& client() const { return client_; }

 private:
  struct Batch {
    std::vector<std::string> keys;
    std::vector<Callback> callbacks;
  };

  void OnReady(Readiness /*ready*/) override {}

  EventLoop& loop_;
  client::Client client_;
  Batch batch_;
};

}  // namespace gimbal::check
