#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/latency_counts.h"
#include "replication/context.h"
#include "replication/replicas.h"

namespace gimbal {

// Pings the shards that this one shares tablets with. One exchange tests the link, renews the
// leases of every shared tablet, and tells how much memory the peer has left.
class Peers {
 public:
  Peers(Context& context, Replicas& replicas)
      : context_(context), replicas_(replicas), in_touch_at_(context.clock.Now()) {}

  // Works out the peers again from the replicas and the map. Call it after either has changed.
  void Refresh();
  // Pings these nodes at the end of this turn, even if their pings are not due.
  void PingSoon(const Nodes& nodes);

  // Sends the pings that are nearly due to the backups that are about to be sent entries. Each then
  // shares a packet with the entries, and its answer with their acknowledgement.
  void PingAheadOfEntries();

  void OnPing(NodeId from, const Ping& ping);
  void OnPong(NodeId from, const Pong& pong);
  void Flush();
  void Tick(Instant now);

  // Tells a new owner how much room its backups had when they last answered. The writes that were
  // held through its handover are admitted before any backup has acknowledged the install.
  void TellRoom(Owner& owner) const;

  bool HasAnswered(NodeId node, Instant asked_since) const;
  bool IsSilent(NodeId node) const;
  std::vector<ServerId> SilentServers() const;
  // How late even the quickest peer's answers are. If all are late, this server's own link is the
  // likely cause, and whatever else arrives now may have been on its way for as long.
  Duration OwnLinkDelay(Instant now) const;
  // Adds the pings that have been answered since the last call.
  void TakeLinkCounts(LinkCountsByServer& counts);
  // The round trips of all the pings that have been answered.
  const LatencyCounts& round_trips() const { return round_trips_; }

 private:
  struct Peer {
    // The last tick at which a ping was due.
    Instant pinged_at = Instant::min();
    // The ping of the next such tick has been sent already.
    bool pinged_early = false;
    // When the newest ping that the peer answered was sent.
    Instant answered_ping_at = Instant::min();
    // The peer's free memory, as of its last answer.
    std::optional<Room> room;
    // Silence is counted in pings and not in time, so that a shard that was itself paused accuses
    // nobody.
    int unanswered = 0;
    bool silent = false;
    bool ping_soon = false;
    // The peer shares a tablet or a proposal. If not, it is pinged only because it is silent, to
    // learn when the link is mended.
    bool needed = true;
  };

  void Need(const Nodes& nodes);
  void ChooseProbed();
  void PingIfNearlyDue(NodeId node, Instant now);
  void SendPing(NodeId to, Peer& peer, Instant now);

  Context& context_;
  Replicas& replicas_;
  std::map<NodeId, Peer> peers_;
  // A shard with no tablets pings a few others all the same, so that the coordinator knows whether
  // it is slow. Their silence is not reported.
  std::map<NodeId, Instant> probed_at_;
  LinkCountsByServer link_counts_;
  LatencyCounts round_trips_;
  // When the newest ping that anybody answered was sent, or when there was last nobody to ping.
  Instant in_touch_at_;
  bool any_ping_soon_ = false;
};

}  // namespace gimbal
