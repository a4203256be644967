#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <string_view>

#include "command/command.h"
#include "shard/request.h"

namespace gimbal {

// A connection to the server's own gateway. Destroying it disconnects.
class GatewayLink {
 public:
  class Listener {
   public:
    // One whole reply.
    virtual void OnReply(std::string_view reply) = 0;
    virtual void OnEnded() = 0;

   protected:
    ~Listener() = default;
  };

  virtual ~GatewayLink() = default;
  virtual std::string& Output() = 0;
  // Sends the output, and never calls the listener.
  virtual void Flush(bool takes_replies) = 0;
};

// Takes one connection's requests for other servers' slots to the gateway, which runs them as it
// does a plain client's: in order within a slot, and each write once. Replies come in order.
//
// Each request goes as resolved, and follows a header: see base/passed_request.h.
class Passage final : public GatewayLink::Listener {
 public:
  // Stands for the gateway among a server's shards.
  static constexpr uint16_t kShard = UINT16_MAX;

  explicit Passage(const Clock& clock) : clock_(clock) {}

  // Sweeps and watches belong to this server, and the gateway takes no larger request than it does.
  static bool MayCarry(const Route& route, Args args);
  // What the gateway must know of the client.
  static ClientState StateFor(const ClientState& client, Protocol protocol);

  // `state` is the one that the link was opened with.
  void Open(std::unique_ptr<GatewayLink> link, const ClientState& state);
  // Whether it is open, and the gateway would treat the client as it must be treated now.
  bool Serves(const ClientState& client, Protocol protocol) const;

  // The request returns to its Requester, answered.
  void Send(std::unique_ptr<Request> request);
  void Flush(bool takes_replies) {
    if (!has_ended_) link_->Flush(takes_replies);
  }

  bool IsIdle() const { return sent_.empty(); }
  Instant last_used() const { return last_used_; }

 private:
  void OnReply(std::string_view reply) override;
  void OnEnded() override;

  const Clock& clock_;
  std::unique_ptr<GatewayLink> link_;
  std::deque<std::unique_ptr<Request>> sent_;
  Protocol protocol_ = Protocol::kResp2;
  std::string user_;
  bool is_batch_ = false;
  bool has_ended_ = true;
  Instant last_used_;
};

}  // namespace gimbal
