#pragma once

#include <string>

#include "coordinator/admin.h"
#include "coordinator/balance/balancer.h"
#include "coordinator/coordinator.h"
#include "coordinator/health/observations.h"
#include "coordinator/metadata/draft.h"
#include "coordinator/metadata/ledger.h"
#include "coordinator/metadata/publisher.h"
#include "coordinator/placement/context.h"
#include "coordinator/reconcile/moves.h"
#include "coordinator/reconcile/reinstatement.h"
#include "coordinator/reconcile/repair.h"
#include "coordinator/reconcile/roster.h"

namespace gimbal::coordination {

// One period as the active coordinator. It lets each part decide in turn, records what they
// decided, and publishes what is recorded. It decides nothing itself.
//
// Invariant: the draft is ahead of the recorded map by at most the batch that is being written, and
// the changes that have been made since.
class Term : public Admin {
 public:
  Term(const CoordinatorConfig& config, Observations& observations, Outbox& outbox,
       MetaStore& store, const Recorded& recorded);

  const Ledger& ledger() const { return ledger_; }
  const ClusterMap& draft_map() const { return draft_.map(); }
  Publisher& publisher() { return publisher_; }

  void Decide();
  // `heard` is how many servers this coordinator hears.
  void Record(size_t heard);
  // Call this in place of Record(), until the ledger has ended.
  void Resign();
  // Answers the requests that are still waiting. Call it once the ledger has ended.
  void Abandon();

  // Describes how servers have seen a map that etcd does not have; empty if they have not. While it
  // is set nothing may be changed or published, because epochs and versions would be given out
  // twice.
  const std::string& metadata_rollback() const { return metadata_rollback_; }
  // If this is false, the same signs may only mean that this coordinator has been deposed.
  bool rollback_is_certain() const { return rollback_is_certain_; }

  void CheckInvariants() const;

  ClusterStatus Status() const override;
  void Init(size_t servers, Done done) override;
  void StartMove(const MoveRequest& request, Reply<MoveId> reply) override;
  void CancelMove(MoveId id, Done done) override;
  void SetWay(MoveId id, Way way, Done done) override;
  absl::StatusOr<MoveStatus> MoveProgress(MoveId id) const override { return moves_.Progress(id); }
  std::vector<MoveStatus> Moves() const override { return moves_.All(); }
  void Drain(const std::string& server, Done done) override;
  void CancelDrain(const std::string& server, Done done) override;
  void Rebalance(bool dry_run, Reply<std::vector<PlannedMove>> reply) override;
  void SetBalancer(bool on, Done done) override;
  void AcceptLoss(SlotRange slots, Reply<std::vector<SlotRange>> reply) override;
  void Recover(Reply<std::vector<SlotRange>> reply) override;
  void ShutDown(bool force, Done done) override;

 private:
  void ReviewMetadataRollback();
  void NoteUnavailable();

  void ConfirmWhenRecorded(const absl::Status& status, Done done);
  template <typename T>
  void ReplyWhenRecorded(absl::StatusOr<T> result, Reply<T> reply);

  const CoordinatorConfig& config_;
  Ledger ledger_;
  Publisher publisher_;
  Draft draft_;
  const Context context_;
  Roster roster_;
  coordination::Moves moves_;
  Reinstatement reinstatement_{context_};
  Repair repair_;
  Balancer balancer_;

  std::string metadata_rollback_;
  bool rollback_is_certain_ = false;
  size_t unavailable_ = 0;
  Instant next_upkeep_;
};

}  // namespace gimbal::coordination
