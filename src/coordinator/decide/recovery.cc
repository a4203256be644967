#include "coordinator/decide/recovery.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/keyed_hash.h"
#include "base/marks.h"
#include "coordinator/decide/operations.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/rebuild.h"
#include "coordinator/decide/recovery_checks.h"
#include "coordinator/decide/refusal.h"
#include "coordinator/decide/roster.h"

namespace gimbal::coordination {
namespace {

// For both surveys. Each takes a round trip, once the shards have the map.
constexpr Duration kOrderTimeout = 3s;

// To freeze it, and to cut it.
bool HasTwoEpochsLeft(const Tablet& tablet) { return Next(tablet.epoch) < kEpochMax; }

// If no slot is lost after all, a cut gives up nothing.
bool NeedsACut(const Context& context, const Tablet& tablet) {
  return context.IsUnavailable(tablet) ||
         (context.MayBeLost(tablet) && !Planted("recover.passes_over_the_interrupted"));
}

// Only after a survey, which leaves no server heard that had crashed before the order.
absl::Status WhyNothingIsToRecover(const Context& context, SlotRange slots) {
  const auto is_heard = [&](NodeId node) { return context.reports.Hears(node.server); };
  for (const Tablet& tablet : context.map().Overlapping(slots)) {
    const auto all_are_heard = [&](const Nodes& nodes) {
      return std::ranges::all_of(context.Live(nodes), is_heard);
    };
    if (std::ranges::any_of(NotIn(tablet.filling, tablet.members), is_heard) ||
        (all_are_heard(tablet.members) && all_are_heard(tablet.donors)) ||
        !HasTwoEpochsLeft(tablet)) {
      continue;
    }
    return absl::UnavailableError(
        fmt::format("the members of {} are not known to be down yet", Describe(tablet.slots)));
  }
  return Refusal("none of {} is unavailable", Describe(slots));
}

// A cut gives up whoever is not in the survey, and the operator has weighed only those that are
// down.
absl::Status CheckHoldersAreSurveyed(const Context& context, const Tablet& tablet) {
  for (const Nodes* nodes : {&tablet.members, &tablet.log_members, &tablet.donors}) {
    for (const NodeId node : *nodes) {
      const bool is_heard = context.reports.Hears(node.server);
      const bool is_live = context.map().IsLive(node.server);
      if (is_live ? is_heard && context.IsRunning(node.server) : !is_heard) continue;
      if (!is_live && Planted("loss.accepted_as_its_holder_returns")) continue;
      return absl::UnavailableError(
          fmt::format("{} {}, and may have {}", context.Server(node.server).name,
                      is_live ? "is neither serving nor known to be down" : "is coming back",
                      Describe(tablet.slots)));
    }
  }
  return absl::OkStatus();
}

// It changes with every write to a fragment, and not with who else has that.
uint64_t FingerprintOfFragments(const std::vector<Cut>& cuts) {
  std::string text;
  for (const Cut& cut : cuts) {
    if (cut.fragments.empty()) continue;
    for (const Slot slot : cut.slots.Each()) {
      fmt::format_to(std::back_inserter(text), "{} {} {},", slot,
                     static_cast<uint64_t>(cut.version), static_cast<uint64_t>(cut.last_write));
    }
  }
  return text.empty() ? 0 : HashWith(StretchSecret(0), text) | 1;
}

}  // namespace

void Recovery::Start(const RecoveryRequest& request, Admin::Reply<RecoveryPlan> reply) {
  if (order_) return reply(absl::UnavailableError("another recovery is being decided"));
  if (context_.map().tablets().empty()) {
    if (absl::Status all = CheckNobodyIsLoading(context_); !all.ok()) return reply(all);
    const absl::Status rebuilt = RebuildMap(context_, request);
    if (!rebuilt.ok()) return reply(rebuilt);
    if (request.dry_run) return reply(RecoveryPlan{.slots = {kAllSlots}});
  }
  order_ = {request, std::move(reply), context_.clock.Now()};
  survey_.Refresh();
  if (const auto tablets = TabletsOfTheOrder(); !tablets.ok()) End(tablets.status());
}

void Recovery::StartUnattended() {
  if (order_) return;
  Start({.is_unattended = true}, [this](const absl::StatusOr<RecoveryPlan>& plan) {
    if (std::exchange(last_refusal_, plan.status()) != plan.status() && !plan.ok()) {
      context_.events.Add("loss", "--auto-recover waits: {}", std::string(plan.status().message()));
    }
    if (!plan.ok() || !plan->is_recorded) return;
    Mark("coordinator.recovered_unattended");
    context_.events.Add("loss",
                        "--auto-recover has taken {} tablets from the disks; the last moments' "
                        "writes may be gone",
                        plan->slots.size());
  });
}

void Recovery::Review(bool any_unavailable) {
  if (order_) Advance();
  if (!order_) Thaw();
  survey_.Review(any_unavailable || order_);
}

void Recovery::Abandon() {
  if (order_) End(absl::UnavailableError("the coordinator is no longer the active one"));
}

void Recovery::Advance() {
  if (const std::optional<NodeId> awaited = survey_.Awaited()) {
    if (context_.clock.Now() - order_->began_at < kOrderTimeout) return;
    return End(absl::UnavailableError(context_.Server(awaited->server).name +
                                      " has not said yet what it has"));
  }
  const auto tablets = TabletsOfTheOrder();
  if (!tablets.ok()) return End(tablets.status());
  if (tablets->empty()) return End(WhyNothingIsToRecover(context_, order_->request.slots));
  if (RestoreForgottenVoids(*tablets)) return survey_.Refresh();
  absl::StatusOr<RecoveryPlan> plan = Plan(*tablets);
  const RecoveryRequest& request = order_->request;
  if (!plan.ok() || request.dry_run) return End(plan);
  if (plan->fragments != 0 && plan->fragments != request.salvaged) {
    Mark("coordinator.awaited_a_salvage");
    return End(plan);
  }
  order_->stage == Stage::kSurveying ? Freeze(*plan) : Record(*std::move(plan));
}

absl::StatusOr<std::vector<Tablet>> Recovery::TabletsOfTheOrder() const {
  const RecoveryRequest& request = order_->request;
  if (absl::Status all = CheckNobodyIsLoading(context_); !all.ok()) return all;
  if (!request.accept_loss) {
    if (absl::Status sure = CheckNobodyIsInDoubt(context_); !sure.ok()) return sure;
  }
  if (absl::Status fenced = CheckFences(); !fenced.ok()) return fenced;
  std::vector<Tablet> tablets;
  if (order_->stage == Stage::kFrozen) {
    for (const TabletRef& ref : order_->frozen) {
      const Tablet& tablet = *context_.map().FindTablet(ref.slots.first);
      if (tablet.epoch != ref.epoch) {
        return absl::UnavailableError(Describe(ref.slots) + " have just changed their members");
      }
      CHECK(tablet.frozen && tablet.slots == ref.slots);
      tablets.push_back(tablet);
    }
    return tablets;
  }
  for (const Tablet& tablet : context_.map().Overlapping(request.slots)) {
    const bool is_lost = NeedsACut(context_, tablet) ||
                         (request.IsTrialOfALoss() && HasOnlyTheMissing(context_, tablet));
    if (!is_lost || !HasTwoEpochsLeft(tablet)) continue;
    if (tablet.slots.first < request.slots.first || tablet.slots.last > request.slots.last) {
      return Refusal(
          "{} are one tablet, and can only be given up together: name all of them or none",
          Describe(tablet.slots));
    }
    tablets.push_back(tablet);
  }
  return tablets;
}

// At every step, since more members may be declared down while the shards are surveyed.
absl::Status Recovery::CheckFences() const {
  const RecoveryRequest& request = order_->request;
  absl::Status status;
  if (!request.accept_loss || request.dry_run) return status;
  if (context_.clock.Now() > order_->began_at && Planted("loss.fences_only_at_first"))
    return status;
  for (const Tablet& tablet : context_.map().Overlapping(request.slots)) {
    status.Update(fencing_.Check(tablet));
  }
  return status;
}

// The shards limit their copies by them, and must then be asked again.
bool Recovery::RestoreForgottenVoids(const std::vector<Tablet>& tablets) {
  std::vector<Tablet> restored;
  for (const Tablet& tablet : tablets) {
    const Voids voids = ForgottenVoids(survey_.SpansOf(tablet));
    if (voids.empty() || Planted("rebuild.forgets_recoveries")) continue;
    Mark("coordinator.restored_voids");
    std::ranges::copy(voids, std::back_inserter(restored.emplace_back(tablet).voids));
  }
  if (restored.empty()) return false;
  context_.operations->Write({std::move(restored)});
  return true;
}

absl::Status Recovery::Check(const Tablet& tablet, std::span<const Cut> cuts) const {
  absl::Status status;
  if (!order_->request.accept_loss) {
    status.Update(CheckHoldersAreBack(context_, tablet, cuts));
    status.Update(CheckDisksSuffice(context_, tablet, cuts));
  }
  if (order_->request.is_unattended)
    status.Update(CheckNothingIsLeftToJudge(context_, tablet, cuts));
  if (order_->request.IsTrialOfALoss()) return status;
  const absl::Status surveyed = CheckHoldersAreSurveyed(context_, tablet);
  return surveyed.ok() ? status : surveyed;
}

absl::StatusOr<RecoveryPlan> Recovery::Plan(const std::vector<Tablet>& tablets) const {
  RecoveryPlan plan;
  absl::Status refusal;
  for (const Tablet& tablet : tablets) {
    const std::vector<Cut> cuts = MeasuredCutsOf(context_, tablet);
    if (const absl::Status status = Check(tablet, cuts); !status.ok()) {
      // One that may yet end by itself must not hold up the others.
      if (tablet.frozen || context_.IsUnavailable(tablet) ||
          std::ranges::any_of(cuts, &Cut::has_gap))
        return status;
      refusal.Update(status);
      continue;
    }
    plan.slots.push_back(tablet.slots);
    plan.cuts.insert(plan.cuts.end(), cuts.begin(), cuts.end());
  }
  if (plan.slots.empty()) return refusal;
  if (context_.Willing().size() < kCopies) return Refusal("{}", kNeedsThreeServers);
  plan.fragments = FingerprintOfFragments(plan.cuts);
  for (const Cut& cut : plan.cuts) {
    if (cut.fragments.empty()) continue;
    for (const Nodes& nodes : {cut.fragments, cut.sources}) {
      for (const NodeId node : nodes)
        plan.servers.try_emplace(node.server, context_.Server(node.server));
    }
  }
  return plan;
}

void Recovery::Freeze(const RecoveryPlan& plan) {
  order_->stage = Stage::kFrozen;
  order_->frozen = repair_.Freeze(plan.slots);
  if (!Planted("loss.cuts_from_the_first_survey")) survey_.Refresh();
}

void Recovery::Record(RecoveryPlan plan) {
  if (const absl::Status cut = repair_.GoOnFrom(plan.cuts); !cut.ok()) return End(cut);
  commit_notes_.LowerTo(plan.cuts);
  plan.is_recorded = true;
  context_.draft.WhenRecorded(
      [plan = std::move(plan), reply = std::move(order_->reply)](const absl::Status& status) {
        reply(status.ok() ? plan : absl::StatusOr<RecoveryPlan>(status));
      });
  order_.reset();
}

void Recovery::End(const absl::StatusOr<RecoveryPlan>& result) {
  std::exchange(order_, std::nullopt)->reply(result);
}

void Recovery::Thaw() {
  std::vector<Tablet> thawed;
  for (const Tablet& tablet : context_.map().tablets()) {
    if (tablet.frozen) thawed.emplace_back(tablet).frozen = false;
  }
  if (thawed.empty() || Planted("loss.stays_frozen")) return;
  Mark("coordinator.thawed");
  context_.operations->Write({std::move(thawed)});
}

}  // namespace gimbal::coordination
