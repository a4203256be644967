#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "tablet/log/admission.h"
#include "tablet/log/replica.h"

namespace gimbal {

// The member that orders writes, and commits each when every backup has it.
class Owner final : public Replica {
 public:
  // The members of the epochs that this one succeeds, and what those that were sealed have.
  struct Past {
    Nodes members;
    std::map<NodeId, Holdings> holdings;
    std::optional<Instant> sealing_began;
  };
  Owner(Context& context, SlotTable& slots, Install install, Past past);

  // False from when too much is uncommitted until half of that has committed, so that the writes
  // which wait are not all woken by every commit. Also false once the epoch's versions are used up.
  bool CanOrder() const;
  // Admit() would answer kLater for anything beyond the allowance.
  bool AwaitsClaim() const { return admission_.AwaitsClaim(); }
  // Of any member, as last heard.
  uint64_t LeastRoom() const { return admission_.LeastRoom().bytes; }
  // As the map says of this epoch. If so, only deletions are admitted.
  bool IsThirdMachineFull();
  // Then nothing is admitted but deletions that add nothing to that member.
  bool HasAnOverrunMember();
  // Whether every member has memory for an entry. After kLater, OnChanged() says when to ask again.
  // `replaced_after` gives Demand::replaced, counting only records with later versions than that.
  Admission::Verdict Admit(Demand demand, absl::FunctionRef<size_t(Version)> replaced_after);
  // The entry's version must be Next(last()).
  void Order(Entry entry) { Add(std::move(entry)); }
  void Hurry() override { hurried_ = last(); }
  // Shows commit() to any thread, and keeps its last value after the seal.
  std::shared_ptr<const std::atomic<Version>> WatchCommit();

  void LearnEverywhere(Version version) override;
  bool Consider(NodeId /*from*/, const CommitQuery& /*query*/) override { return HasStarted(); }

  // Entries are guarded while clients read from the backups, which then need no owner to answer.
  // Otherwise that would only make the owner's reads wait. Every slot must be complete: a pull
  // could bring a record that is still pending here.
  bool ShouldGuard() const;
  void Guard() { guarded_after_ = last(); }

  void OnAck(NodeId from, const Ack& ack);
  void OnRoom(NodeId from, const Room& room);
  void OnPong(NodeId from, Instant ping_sent_at);

  void Flush() override;
  void Tick(Instant now) override;

  Duration handover_time() const { return handover_time_; }
  bool IsWorn() const { return SequenceOf(last()) > kSequenceMax / 2; }

  // Asks the coordinator for an epoch that is at least `least`. The wish ends with this epoch.
  void WantEpoch(Epoch least);
  void WantRole(RegionRole wanted) {
    wanted_role_ = wanted;
    if (wanted != role()) WantEpoch(Next(ref().epoch));
  }
  // 0 if nothing is wanted.
  Epoch wanted_epoch() const { return wanted_epoch_; }
  RegionRole wanted_role() const { return wanted_role_; }

 private:
  struct Follower {
    NodeId node;
    Version acked{};  // Nothing until it is installed.
    Version sent{};
    Version commit_sent{};
    // It has been asked to acknowledge this much at once.
    Version hurried{};
    bool wants_commit = false;
    bool has_readers = false;
    uint64_t claim_sent = 0;
    // When it last acknowledged something, had nothing to, or was reminded.
    Instant waiting_since;
    Instant answered_ping_at = Instant::min();
    Instant rewound_at = Instant::min();
  };

  Version AnyLacksThrough();
  Follower* Find(NodeId node);
  size_t NumberOf(const Follower& follower) const { return 1 + (&follower - followers_.data()); }
  bool IsUpToDate(const Follower& follower) const;
  bool MustHurry(const Follower& follower) const;
  void OnGranted(size_t member, const RoomClaim& granted);
  void SendInstall(NodeId to);
  void SendEntries(Follower& follower);
  bool BackupsHaveReaders() const;
  Version AckedByAll() const;
  Version CommitDue() const override { return std::max(AckedByAll(), learnt_); }
  void Commit();
  void AnnounceStart();

  absl::InlinedVector<Follower, 3> followers_;
  Admission admission_;
  Version hurried_{};
  // Null until someone watches.
  std::shared_ptr<std::atomic<Version>> watched_commit_;
  // Until the backups have all acknowledged what they found to be committed, the room that they
  // told of may not allow for so many bytes.
  size_t unacked_bytes_ = 0;
  // What the map said of this epoch when it had that version.
  MapVersion map_checked_ = 0;
  bool third_machine_is_full_ = false;
  // The log was full, and is not yet half empty.
  bool draining_ = false;
  // Kept until the epoch starts, to be repeated.
  std::optional<Install> install_;
  Past past_;
  Duration handover_time_{};
  Epoch wanted_epoch_{};
  RegionRole wanted_role_ = role();
};

}  // namespace gimbal
