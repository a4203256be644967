#pragma once

// Going on after more copies were lost than the promises cover. See "After a loss" in
// docs/architecture.md.

#include <absl/status/statusor.h>

#include <optional>
#include <vector>

#include "coordinator/admin.h"
#include "coordinator/decide/commit_notes.h"
#include "coordinator/decide/context.h"
#include "coordinator/decide/fencing.h"
#include "coordinator/decide/repair.h"
#include "coordinator/decide/survey.h"

namespace gimbal::coordination {

// Carries out an operator's order, one at a time:
//
//   kSurveying   Nothing has changed. The order ends here if it is refused, is a dry run, or must
//       |        wait for a salvage.
//   kFrozen      The map has frozen its tablets, so the copies stay as they are surveyed again.
//       |        If the order ends here, or with the term, they thaw and go on as they were.
//     the cut    One change of the map records the voids and proposes an ordinary repair.
//
// So nothing serves from a cut before it is in etcd, and the copies that it was chosen from are as
// they were reported.
class Recovery {
 public:
  Recovery(const Context& context, Survey& survey, CommitNotes& commit_notes, Repair& repair,
           const Fencing& fencing)
      : context_(context),
        survey_(survey),
        commit_notes_(commit_notes),
        repair_(repair),
        fencing_(fencing) {}

  void Start(const RecoveryRequest& request, Admin::Reply<RecoveryPlan> reply);
  // Unless an order is under way. The events tell how it ended.
  void StartUnattended();
  // `any_unavailable`: the status needs the survey, with an order or without.
  void Review(bool any_unavailable);
  void Abandon();

 private:
  enum class Stage : uint8_t { kSurveying, kFrozen };
  struct Order {
    RecoveryRequest request;
    Admin::Reply<RecoveryPlan> reply;
    Instant began_at;
    Stage stage = Stage::kSurveying;
    // Those that it has frozen.
    std::vector<TabletRef> frozen;
  };

  void Advance();
  absl::StatusOr<std::vector<Tablet>> TabletsOfTheOrder() const;
  absl::Status CheckFences() const;
  bool RestoreForgottenVoids(const std::vector<Tablet>& tablets);
  absl::Status Check(const Tablet& tablet, std::span<const Cut> cuts) const;
  absl::StatusOr<RecoveryPlan> Plan(const std::vector<Tablet>& tablets) const;
  void Freeze(const RecoveryPlan& plan);
  void Record(RecoveryPlan plan);
  void End(const absl::StatusOr<RecoveryPlan>& result);
  void Thaw();

  const Context& context_;
  Survey& survey_;
  CommitNotes& commit_notes_;
  Repair& repair_;
  const Fencing& fencing_;
  std::optional<Order> order_;
  // Of the last unattended order, so that it is logged only once.
  absl::Status last_refusal_;
};

}  // namespace gimbal::coordination
