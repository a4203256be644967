#pragma once

#include <set>
#include <string>

#include "coordinator/admin.h"
#include "coordinator/balance/balancer.h"
#include "coordinator/coordinator.h"
#include "coordinator/decide/absentees.h"
#include "coordinator/decide/commit_notes.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/coverage_keeper.h"
#include "coordinator/decide/provenance.h"
#include "coordinator/decide/recovery.h"
#include "coordinator/decide/repair.h"
#include "coordinator/decide/repair_outlook.h"
#include "coordinator/decide/roster.h"
#include "coordinator/ledger/draft.h"
#include "coordinator/ledger/ledger.h"
#include "coordinator/ledger/publisher.h"
#include "coordinator/move/orders.h"
#include "coordinator/watch/senses.h"

namespace gimbal::coordination {

// One spell as the active coordinator: it has the parts decide in turn, records what they decided,
// and publishes what is recorded. It decides nothing itself.
class Term : public Admin {
 public:
  Term(const CoordinatorConfig& config, Senses& senses, Outbox& outbox, MetaStore& store,
       const Recorded& recorded);

  const Ledger& ledger() const { return ledger_; }
  const ClusterMap& draft_map() const { return draft_.map(); }
  CommitNotes& commit_notes() { return commit_notes_; }
  Survey& survey() { return survey_; }

  // Sends the shard what it lacks of the map.
  void CatchUp(NodeId shard, MapVersion version);
  // Writes are waiting for a new epoch.
  void HastenUpkeep();
  // The term began from a coordinator's memory, and the store has none of it.
  void WriteBack(const Notes& stale) { draft_.RecordAgain(ledger_.notes(), stale); }
  void Decide();
  // `heard` is how many servers this coordinator hears.
  void Record(size_t heard);
  // In place of Record(), until the ledger has ended.
  void Resign();
  // Once the ledger has ended: answers those who are still waiting.
  void Abandon();

  // Why nothing may be changed or published; empty unless servers may have seen a map that the
  // store does not have. Epochs and versions would then be given out twice.
  const std::string& amnesia() const { return amnesia_; }
  // Otherwise this coordinator may only have been deposed.
  bool amnesia_is_certain() const { return amnesia_is_certain_; }

  ClusterStatus Status() const override;
  void Init(size_t servers, Done done) override;
  void StartMove(const MoveRequest& request, Reply<OperationId> reply) override;
  void CancelMove(OperationId id, Done done) override;
  void SetWay(OperationId id, Way way, Done done) override;
  void AllowWaves(OperationId id, std::optional<uint32_t> waves, Done done) override;
  absl::StatusOr<OperationStatus> MoveProgress(OperationId id) const override;
  std::vector<OperationStatus> Moves() const override;
  std::vector<OperationStatus> Operations(bool with_ended) const override;
  void Drain(const std::string& server, bool force, Done done) override;
  void CancelDrain(const std::string& server, Done done) override;
  void PlanAbsence(const AbsenceRequest& request, Reply<std::vector<ServerInfo>> reply) override;
  void Rebalance(bool dry_run, Reply<std::vector<PlannedMove>> reply) override;
  void SetBalancer(bool on, Done done) override;
  void Recover(const RecoveryRequest& request, Reply<RecoveryPlan> reply) override;
  void ShutDown(bool force, Done done) override;

 private:
  void ReviewAmnesia();
  void NoteUnavailable();
  void RepeatStopAnyway();
  void NoteSharedMachines();

  void ConfirmWhenRecorded(const absl::Status& status, Done done);
  template <typename T>
  void ReplyWhenRecorded(absl::StatusOr<T> result, Reply<T> reply);

  const CoordinatorConfig& config_;
  Outbox& outbox_;
  Ledger ledger_;
  Publisher publisher_;
  Draft draft_;
  Provenance provenance_;
  const Context context_;
  coordination::Operations operations_;
  Survey survey_{context_, outbox_};
  CommitNotes commit_notes_;
  Roster roster_;
  coordination::Moves moves_{context_};
  Orders orders_{context_, moves_};
  Absentees absentees_;
  Repair repair_;
  RepairOutlook outlook_{context_};
  Recovery recovery_{context_, survey_, commit_notes_, repair_, roster_.fencing()};
  Balancer balancer_;
  CoverageKeeper coverage_;

  std::string amnesia_;
  bool amnesia_is_certain_ = false;
  size_t unavailable_ = 0;
  bool shares_machines_ = false;
  Instant next_upkeep_;
  // It is not recorded: after a takeover these servers stay until they have saved, or the operator
  // insists again.
  std::set<ServerId> forced_to_stop_;
};

}  // namespace gimbal::coordination
