#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <optional>

#include "replication/admission.h"
#include "replication/replica.h"

namespace gimbal {

// The member that orders writes, and commits each when every backup has it.
//
// Invariants, besides those of Replica:
// - For each backup, commit() <= acked <= sent <= last(). So every member has every committed
// entry.
// - The Install is kept for exactly as long as the epoch has not started.
class Owner final : public Replica {
 public:
  // `earlier` are the members of the epochs that this one succeeds. Their seals were sent at
  // `sealing_began`.
  Owner(Context& context, SlotTable& slots, Install install, Nodes earlier, Instant sealing_began);

  // Whether another entry may be ordered. Once too much is uncommitted, this stays false until half
  // of it has committed, so that not every commit wakes the waiting writes. It is also false once
  // the epoch's versions are used up.
  bool CanOrder() const;
  // A few short entries may follow even then, so that they commit together with a long one and do
  // not have to begin after it.
  bool CanOrderShort(size_t bytes = 0) const;
  // Whether a claim is unanswered. If so, Admit() answers kLater for anything beyond the allowance.
  bool AwaitsClaim() const { return admission_.AwaitsClaim(); }
  // Whether every member has memory for an entry. After kLater, OnChanged() says when to ask again.
  Admission::Verdict Admit(Demand demand);
  // The entry's version must be Next(last()).
  void Order(Entry entry);

  void OnAck(NodeId from, const Ack& ack);
  void OnRoom(NodeId from, const Room& room);
  void OnPong(NodeId from, Instant ping_sent_at);

  // Whether the next Flush() sends entries to the backups.
  bool HasUnsentEntries() const { return followers_.front().sent < last(); }
  // Tells a backup that the last entry has committed, if no later entry has come to carry that.
  void SendLastCommit(NodeId to);

  Owner* AsOwner() override { return this; }
  void Flush() override;
  void Tick(Instant now) override;
  void CheckInvariants() const override;

  Duration handover_time() const { return handover_time_; }
  bool IsWorn() const { return SequenceOf(last()) > kSequenceMax / 2; }

 private:
  struct Follower {
    NodeId node;
    Version acked{};  // Nothing until it is installed.
    Version sent{};
    Version commit_sent{};
    bool wants_commit = false;
    uint64_t claim_sent = 0;
    // When the backup last acknowledged something, had nothing to acknowledge, or was reminded.
    Instant waiting_since;
    Instant answered_ping_at = Instant::min();
    Instant rewound_at = Instant::min();
  };

  Follower* Find(NodeId node);
  size_t NumberOf(const Follower& follower) const { return 1 + (&follower - followers_.data()); }
  bool IsUpToDate(const Follower& follower) const;
  void OnGranted(size_t member, const RoomClaim& granted);
  void SendEntries(Follower& follower);
  Version CommitDue() const override;
  void Commit();
  void AnnounceStart();

  absl::InlinedVector<Follower, 3> followers_;
  Admission admission_;
  // The log was full, and is not yet half empty.
  bool draining_ = false;
  // Of the short entries that were ordered since then.
  size_t bytes_past_full_ = 0;
  // The Install is kept until the epoch starts, in case it has to be sent again.
  std::optional<Install> install_;
  Nodes earlier_;
  Instant sealing_began_;
  Duration handover_time_{};
};

}  // namespace gimbal
