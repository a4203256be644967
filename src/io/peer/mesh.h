#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/net/acceptor.h"
#include "io/peer/peer_link.h"
#include "wire/message.h"

namespace gimbal {

// One node's connections to its peers on one lane: one for each peer, dialled when first needed
// and used in both directions. A broken connection loses what it held, and the protocol sends
// again.
//
// Messages are delivered inside EventLoop::Poll(). The rest happens when the owner asks, so that it
// decides the order of a turn.
class Mesh final : public Outbox, private PeerLink::Owner {
 public:
  class Node {
   public:
    virtual ~Node() = default;
    virtual void OnMessage(NodeId from, const Message& message) = 0;
    // The peer itself has closed or reset its last connection; not one that timed out. It may come
    // in the middle of any call to the mesh, so it must not use the mesh.
    virtual void OnHangUp(NodeId /*from*/) {}
    // A peer has been refused because its format is too old. It must not use the mesh either.
    virtual void OnOlderPeer(std::optional<ServerId> /*unproven*/) {}
    // Where to dial a peer; nothing if that is not known, or it must dial us.
    virtual std::optional<Address> Locate(NodeId peer) = 0;
    // No server has answered a dial there. It must not use the mesh either.
    virtual void OnDialFailed(const Address& /*address*/) {}
    // No request waits while this thread reads bulk data.
    virtual bool HasTimeForBulkData() const { return false; }
    // Requests need the time that this thread spends on sending bulk data.
    virtual bool IsShortOfCpuTime() const { return false; }
  };

  // A coordinator answers to any coordinator's id, since each server numbers them for itself.
  Mesh(EventLoop& loop, NodeId self, std::optional<Socket> listener, Node& node,
       PeerSecurity security, Lane lane = Lane::kUrgent);

  // For a mesh without a listener of its own: takes a connection that a peer has dialled.
  void Adopt(Stream stream, Instant accepted_at);

  void Send(NodeId to, const Message& message) override;

  // During Node::OnMessage(): keeps those bytes of the message where they are, for as long as the
  // result lives. Null if they must be copied instead.
  std::shared_ptr<const char[]> Hold(std::string_view bytes) const {
    return receiving_ == nullptr ? nullptr : receiving_->Hold(bytes);
  }

  // Delivers what the node sent to itself.
  void DeliverOwn();
  bool HasOwn() const { return !own_.empty(); }

  // For each urgency, the time from a connection's last send to its next. So on a quiet one
  // nothing waits.
  struct Ticks {
    Duration can_wait;
    Duration soon;
    // For all but Urgency::kNow. The thread may sleep through it.
    Duration congested;
  };
  // Sends what has gathered and is due, in one write for each connection.
  void Flush(Ticks ticks = {});
  // See PeerLink::WatchPace().
  bool WatchPaces();
  // When more will be due. It is Instant{} if the thread should not sleep meanwhile.
  Instant NextFlush(Ticks ticks) const;

  // Adds what the connections to servers have carried and lost since the last call.
  void TakeLinkCounts(LinkCountsByServer& counts, Duration congested_tick);
  // The latest of its connections'.
  Instant LogMovedAt() const;
  // See OutputWatch.
  LinkBudget::Outputs LookAtOutputs(uint64_t look);

  // Those that have answered on a connection that is still open.
  uint16_t CountCoordinators() const;

  // Clears away connections that broke or never came up. Call it in each turn; since only sending
  // needs its results, it asks for no turns of its own.
  void Tidy();

 private:
  // When both sides dial at once there are two links, of which they come to use one.
  struct Route {
    PeerLink* dialled = nullptr;
    PeerLink* accepted = nullptr;
    PeerLink* in_use = nullptr;
    // Whom the dialer of `accepted` took us for.
    NodeId dialled_as;
    Instant next_dial;
    // Of `dialled`.
    std::unique_ptr<Address> address;
  };

  PeerLink* LinkTo(NodeId peer);
  PeerLink& AddLink(Socket socket, const std::optional<Hello>& hello);
  void LimitUnproven();

  bool IsForUs(const Hello& hello) const override;
  void OnHello(PeerLink& link, const Hello& hello) override;
  void OnRefused(const PeerLink& link, std::string_view why) override;
  void OnMessage(PeerLink& link, const Message& message) override;
  bool HasTimeForBulkData() const override { return node_.HasTimeForBulkData(); }
  bool IsShortOfCpuTime() const override { return node_.IsShortOfCpuTime(); }
  void OnOutput(PeerLink& link) override { unflushed_.push_back(&link); }
  void OnClosed(PeerLink& link) override;

  EventLoop& loop_;
  const NodeId self_;
  const Lane lane_;
  const PeerSecurity security_;
  const size_t unproven_max_;
  Node& node_;
  std::vector<std::unique_ptr<PeerLink>> links_;
  absl::flat_hash_map<NodeId, Route> routes_;
  // For each coordinator, how many dials in a row have run out of time.
  absl::flat_hash_map<NodeId, int> overdue_dials_;
  // Second links from one shard, which repeat what the first carries.
  std::map<PeerLink*, NodeId> duplicates_;
  std::vector<PeerLink*> unflushed_;
  std::vector<std::string> own_;
  const PeerLink* receiving_ = nullptr;
  bool any_closed_ = false;
  Instant next_check_;
  Instant next_warning_;
  std::optional<Acceptor> acceptor_;
};

}  // namespace gimbal
