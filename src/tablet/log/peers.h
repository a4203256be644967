#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/latency_counts.h"
#include "base/queueing.h"
#include "tablet/context.h"
#include "tablet/log/replicas.h"
#include "wire/report_messages.h"

namespace gimbal {

// Pings the shards that this one shares tablets with. One exchange tests the link, renews the
// promises of every shared tablet, and tells the peer's wall clock and how much memory it has left.
class Peers {
 public:
  Peers(Context& context, Replicas& replicas) : context_(context), replicas_(replicas) {}

  // Recomputes the set from the replicas and the map, after either has changed.
  void Refresh();
  // Pings them at the end of this turn, without waiting for their time.
  void PingSoon(const Nodes& nodes);
  // The monotonic clock has stood still, so their answers must be asked for again.
  void OnStandstill();

  void OnPing(NodeId from, const Ping& ping);
  void OnPong(NodeId from, const Pong& pong);
  void Flush();
  void Tick(Instant now);

  // Tells a new owner how much room its backups had when they last answered. The writes that were
  // held through its handover are admitted before any backup has acknowledged the install.
  void TellRoom(Owner& owner) const;
  // Tells an owner that has not started which pings its backups have answered.
  void TellAnswers(Owner& owner) const;

  bool HasAnswered(NodeId node, Instant asked_since) const;
  bool IsSilent(NodeId node) const;
  std::vector<ServerId> SilentServers() const;
  // For how long most of its peers have been silent, which is likeliest to be its own link's fault.
  Duration CutOffFor(Instant now) const { return cut_off_at_ ? now - *cut_off_at_ : Duration{}; }
  // The peers that reach this shard, and say that they do not reach each other.
  std::vector<ServersApart> PeersApart() const;
  // How far apart the packets on each link should be, by the time that pings spend in queues.
  Duration CongestionTick() const;
  // The least time that the latest ping to any peer spent in queues, which is the part that they
  // share. Peers that have stopped answering do not count.
  Duration SharedQueueing(Instant now) const;
  // Adds the pings that have been answered since the last call.
  void TakeLinkCounts(LinkCountsByServer& counts);

 private:
  struct Peer {
    Instant pinged_at = Instant::min();
    // When the newest ping that it answered was sent.
    Instant answered_ping_at = Instant::min();
    // The longest lately.
    Duration round_trip{};
    // It rises slowly, in case the link itself has become longer.
    Duration least_round_trip = 1h;
    // Of its latest answer, beyond that.
    Duration queueing{};
    // When it was last sent a ping that listed many tablets.
    Instant long_list_sent_at = Instant::min();
    // The last ping listed none, because that one was still unanswered.
    bool list_withheld = false;
    // As of its last answer.
    std::optional<Room> room;
    // Those that it called silent in its last ping, and when that came.
    std::vector<ServerId> accuses;
    Instant accused_at = Instant::min();
    // Counted in pings, not time, so that a shard that was itself paused accuses nobody.
    int unanswered = 0;
    bool silent = false;
    bool ping_soon = false;
    // Otherwise it is pinged only because it is silent, to learn when the link is mended.
    bool needed = true;
  };

  void Need(const Nodes& nodes);
  void ChooseProbed();
  void SendPing(NodeId to, Peer& peer, Instant now);

  Context& context_;
  Replicas& replicas_;
  std::map<NodeId, Peer> peers_;
  // A shard with no tablets pings a few others all the same, so that the coordinator knows whether
  // it is slow. Their silence is not reported.
  std::map<NodeId, Instant> probed_at_;
  LinkCountsByServer link_counts_;
  Queueing queueing_;
  std::optional<Instant> cut_off_at_;
  bool any_ping_soon_ = false;
};

}  // namespace gimbal
