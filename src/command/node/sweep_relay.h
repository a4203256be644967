#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/time.h"
#include "wire/sweep_messages.h"

namespace gimbal {

class NodeView;

// Carries a node's requests to the owners of the slots that it covers, and wakes the sweeps that
// wait. Any message may be lost, so a sleeping sweep is also woken every few milliseconds.
class SweepRelay {
 public:
  // One request at a time. It must not outlive the relay.
  class Channel {
   public:
    explicit Channel(SweepRelay& relay) : relay_(relay), id_(relay.Add(*this)) {}
    Channel(const Channel&) = delete;
    Channel& operator=(const Channel&) = delete;
    ~Channel() { relay_.channels_.erase(id_); }

    // Replies to earlier requests are dropped from now on.
    void Send(NodeId owner, SweepRequest request);
    // Sends the last request again, under the same id.
    void Repeat(NodeId owner, SweepRequest request);
    std::optional<SweepReply> TakeReply() { return std::exchange(reply_, std::nullopt); }
    // `wake` is called once, at the reply or sooner.
    void Sleep(std::function<void()> wake) { wake_ = std::move(wake); }
    void Wake();

   private:
    friend class SweepRelay;

    SweepRelay& relay_;
    uint64_t id_;
    std::optional<SweepReply> reply_;
    std::function<void()> wake_;
  };

  explicit SweepRelay(NodeView& node) : node_(node) {}

  void OnReply(const SweepReply& reply);
  void WakeAll();
  void Advance(Instant now);
  Instant NextDeadline() const { return channels_.empty() ? Instant::max() : next_wake_at_; }

 private:
  uint64_t Add(Channel& channel);

  NodeView& node_;
  // By the id of the latest request.
  std::map<uint64_t, Channel*> channels_;
  uint64_t last_id_ = 0;
  Instant next_wake_at_ = Instant::min();
};

}  // namespace gimbal
