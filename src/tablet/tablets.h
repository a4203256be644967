#pragma once

#include <cstddef>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "tablet/context.h"
#include "tablet/fill/bulk_puller.h"
#include "tablet/fill/donor.h"
#include "tablet/fill/fill.h"
#include "tablet/fill/fill_reservations.h"
#include "tablet/fill/key_puller.h"
#include "tablet/fill/tombstone_bound.h"
#include "tablet/handover/handover.h"
#include "tablet/log/peers.h"
#include "tablet/log/replicas.h"
#include "tablet/slots/slot_table.h"

namespace gimbal {

// One shard's part in the protocol between servers. It only connects the parts: each message goes
// to the one that it concerns, and each turn lets them all send.
class Tablets {
 public:
  Tablets(Context& context, int shards);

  // The map has changed, and these are the tablets in it that did.
  void OnMapChanged(std::span<const Tablet> changed);

  // The part of that which even a shard that only donates needs: the tablet's voids and its freeze.
  void LimitCopies(const Tablet& tablet);

  // Ends every membership, for good.
  void SealAll() { SealBefore({kAllSlots, Next(kEpochMax)}); }
  void AnswerAfterSealingAll(NodeId from, const Seal& seal);

  void On(NodeId from, const Append& append);
  void On(NodeId from, const Ack& ack);
  void On(NodeId from, const CommitQuery& query);
  void On(NodeId from, const Ping& ping) { peers_.OnPing(from, ping); }
  void On(NodeId from, const Pong& pong) { peers_.OnPong(from, pong); }
  void On(NodeId from, const Seal& seal);
  void On(NodeId from, const Sealed& sealed);
  void On(NodeId from, Install install);
  void On(NodeId from, const KeyPull& pull) { donor_.OnKeyPull(from, pull); }
  void On(NodeId from, const KeyReply& reply) { key_puller_.OnReply(from, reply); }
  void On(NodeId from, const Probe& probe) { context_.outbox.Send(from, Echo{probe.sent_at}); }
  void On(NodeId from, const Echo& echo) { bulk_puller_.OnEcho(from, echo); }
  void On(NodeId from, const SlotPull& pull) { donor_.OnSlotPull(from, pull); }
  void On(NodeId from, const SlotChunk& chunk) { bulk_puller_.OnChunk(from, chunk); }
  void On(NodeId from, const SizeQuery& query) { reservations_.OnQuery(from, query); }
  void On(NodeId from, const SizeReply& reply);
  void On(NodeId from, const SpanQuery& query);

  // A turn ends with Advance(), then the requests that it let go on, then Flush().
  void Advance(Instant now);
  void Flush();
  Instant NextDeadline() const;

  std::vector<ReplicaStatus> UnsettledReplicas() const;
  bool IsAheadOfItsMap() const { return !seals_ahead_.empty(); }
  std::vector<CopySize> CopySizes() const { return reservations_.CopySizes(); }

  SlotTable& slots() { return slots_; }
  const SlotTable& slots() const { return slots_; }
  Replicas& replicas() { return replicas_; }
  const Replicas& replicas() const { return replicas_; }
  Peers& peers() { return peers_; }
  const Peers& peers() const { return peers_; }
  Fills& fills() { return fills_; }
  const Fills& fills() const { return fills_; }
  bool IsBulkPressed() const { return bulk_puller_.IsPressed() || donor_.IsPressed(); }
  Duration PulledInVainFor() const { return bulk_puller_.AskedInVainFor(); }
  size_t WindowBytes() const { return bulk_puller_.WindowBytes(); }
  BulkPuller& bulk_puller() { return bulk_puller_; }
  Donor& donor() { return donor_; }
  KeyPuller& key_puller() { return key_puller_; }
  // For a moment, the tablet fills as fast as it can, whatever its move's cap.
  void LiftRateCap(const TabletRef& tablet) {
    fills_.Find(tablet)->uncapped_until = context_.clock.Now() + 100ms;
    bulk_puller_.Wake();
  }

 private:
  void AdvanceHandovers(Instant now);
  void SealBefore(const TabletRef& successor);
  void OnInstalled(const Replica& replica);
  void Tick(Instant now);

  Context& context_;
  SlotTable slots_;
  Replicas replicas_;
  Peers peers_;
  std::map<TabletRef, Handover> handovers_;
  // The proposals that have sealed this shard, and are not in its map yet.
  std::set<TabletRef> seals_ahead_;
  // The tablets that the shard owns, and that had not started at the last tick.
  std::vector<TabletRef> starting_;
  Fills fills_;
  FillReservations reservations_;
  TombstoneBound tombstones_{context_, slots_, fills_};
  BulkPuller bulk_puller_;
  KeyPuller key_puller_;
  Donor donor_;
  Instant next_tick_;
};

}  // namespace gimbal
