#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/environment.h"
#include "sim/world/process.h"

namespace gimbal::sim {

// A program that has Gimbal's real client in it: its clocks, its randomness and its turns.
class ClientProcess : public Process, public client::Environment {
 public:
  using Dialer =
      std::function<std::unique_ptr<client::Stream>(ClientProcess&, client::Stream::Listener&)>;

  ClientProcess(World& world, Host host, Dialer dialer);

  // From now on the world calls `turn` whenever there is something to do, and that must poll with
  // no wait. Without this the script polls, and the world runs while it waits.
  void RunTurns(std::function<void()> turn);
  // Runs `input` in the next poll.
  void Post(Task input);
  // As after queueing a request.
  void Wake() { WakeAt(world().now()); }

  uint64_t Entropy() override { return world().random.Next(); }
  std::unique_ptr<client::Stream> NewStream(client::Stream::Listener& listener) override {
    return dialer_(*this, listener);
  }
  size_t CountAddresses(const std::string& /*host*/) override { return 1; }
  void Poll(Duration wait) override;

 private:
  void WakeAt(Instant when);

  const Dialer dialer_;
  std::function<void()> turn_;
  std::vector<Task> inputs_;
  std::vector<Task> running_;
  // Events that are still due when the process has been destroyed find it expired.
  const std::shared_ptr<Instant> wake_at_ = std::make_shared<Instant>(Instant::max());
};

}  // namespace gimbal::sim
