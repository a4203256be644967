#include "coordinator/decide/operations.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/marks.h"
#include "coordinator/decide/machine_rule.h"
#include "coordinator/ledger/migration.h"

namespace gimbal::coordination {
namespace {

// Every record is read by the next coordinator as it takes over.
constexpr size_t kOrdersKeptMax = 1024;
constexpr size_t kOthersKeptMax = 64;
constexpr Duration kKeptFor = 10min;
// Stored maps may have the id 1, which all the balancer's steps once shared.
constexpr uint64_t kFirstId = 2;

std::string NoteName(OperationId id) {
  return fmt::format("{}{}", kOperationNotePrefix, static_cast<uint64_t>(id));
}

// An operator has said where its slots are to be.
bool IsAnOrder(const Operation& operation) {
  return operation.cause == Cause::kOperator ||
         (operation.cause == Cause::kBalancer && operation.cancelled);
}

}  // namespace

const Leg* Operation::LegAt(Slot slot) const {
  const auto leg =
      std::ranges::partition_point(legs, [&](const Leg& one) { return one.slots.last < slot; });
  return leg != legs.end() && leg->slots.first <= slot ? &*leg : nullptr;
}

Operations::Operations(const Context& context, const Notes& notes) : context_(context) {
  for (const auto& [name, value] : notes) {
    std::optional<Operation> found;
    if (name.starts_with(kOperationNotePrefix)) {
      found = FromStored<Operation>(value);
    } else if (name.starts_with(kMoveNotePrefix)) {
      found = ReadMoveNote(value);
      context.draft.PutNote(name, "");
      if (found) Save(*found);
    }
    if (found) operations_[found->id] = *found;
  }
  for (const Tablet& tablet : context.map().tablets()) {
    if (tablet.cause == Cause::kNone) continue;
    // A note that did not fit in its batch may be older than the map, or missing.
    const Operation unrecorded{.id = tablet.operation,
                               .cause = tablet.cause,
                               .request = {.slots = tablet.slots},
                               .reason = "an earlier coordinator began it",
                               .began_at = context.clock.WallNow()};
    operations_.try_emplace(tablet.operation, unrecorded).first->second.stage = Stage::kActive;
    tablets_[tablet.operation].insert(tablet.slots.first);
  }
  for (const auto& [id, operation] : operations_) {
    if (operation.stage != Stage::kEnded) tablets_.try_emplace(id);
  }
}

void Operations::Write(Change change) {
  if (change.tablets.empty()) return;
  std::ranges::sort(change.tablets, {}, &Tablet::slots);
  const Change overruled{{}, change.urgency, Cause::kRepair, "a machine would have lost its copy"};
  for (Tablet& next : change.tablets) {
    for (const Tablet& old : context_.map().Overlapping(next.slots)) {
      // A move is planned long before its last step, and the machines may have changed since.
      const bool strays = next.epoch != old.epoch && FindStrandedDonor(context_, next);
      if (strays) next = KeepingMachines(context_, old, std::move(next));
      const Change& step = strays ? overruled : change;
      Enlist(step, old, next);
      CheckSuccessor(context_, step, old, next);
      Account(step, old, next);
    }
    if (next.cause == Cause::kNone) continue;
    const Operation& operation = operations_.at(next.operation);
    CHECK(operation.cause == next.cause && operation.stage == Stage::kActive);
    tablets_.at(next.operation).insert(next.slots.first);
  }
  context_.draft.PutTablets(std::move(change.tablets));
}

void Operations::Enlist(const Change& change, const Tablet& old, Tablet& next) {
  if (!IsRemedy(change.cause) || next.cause != Cause::kNone || next.epoch == old.epoch) return;
  next.cause = std::max(old.cause, change.cause);
  next.operation =
      next.cause == old.cause ? old.operation : Standing(next.cause, {}, change.reason).id;
}

void Operations::Account(const Change& change, const Tablet& old, const Tablet& next) {
  if (old.cause == Cause::kNone) return;
  Operation& operation = operations_.at(old.operation);
  const bool leaves = next.operation != old.operation;
  // The members' counts end with the epoch. Of its successors, only the first closes it.
  if (next.slots.Contains(old.slots.first) && (leaves || next.epoch != old.epoch)) {
    tablets_.at(old.operation).erase(old.slots.first);
    AddCounts(context_, old, operation.filled, operation.handover);
    for (const NodeId donor : old.donors) {
      if (old.cause != Cause::kOperator || Includes(operation.donors, donor)) continue;
      operation.donors.push_back(donor);
    }
    Save(operation);
  }
  if (!leaves || next.cause == Cause::kNone) return;
  if (operations_.at(next.operation).Repeats(operation)) {
    Mark("coordinator.move_superseded");
    if (operation.state == OperationState::kRunning) operation.remark = change.reason;
    return;
  }
  next.cause == Cause::kOperator ? Overtake(operation, change.reason)
                                 : SetBack(operation, change.reason);
}

Operation Operations::Prepare(Cause cause, std::string_view reason) const {
  const uint64_t last =
      operations_.empty() ? 0 : static_cast<uint64_t>(operations_.rbegin()->first);
  return {.id = OperationId{std::max(kFirstId, last + 1)},
          .cause = cause,
          .request = {.slots = kAllSlots},
          .reason = std::string(reason),
          .began_at = context_.clock.WallNow()};
}

Operation& Operations::Add(Operation operation) {
  const OperationId id = operation.id;
  CHECK(!operations_.contains(id));
  tablets_.try_emplace(id);
  Save(operation);
  return operations_[id] = std::move(operation);
}

Operation* Operations::FindStanding(Cause cause, std::optional<ServerId> server) {
  for (const OperationId id : tablets_ | std::views::keys) {
    Operation& one = operations_.at(id);
    if (one.cause == cause && one.server == server && !one.cancelled) return &one;
  }
  return nullptr;
}

Operation& Operations::Standing(Cause cause, std::optional<ServerId> server,
                                std::string_view reason) {
  if (Operation* found = FindStanding(cause, server)) return *found;
  Operation& added = Add(Prepare(cause, reason));
  added.server = server;
  return added;
}

Operation* Operations::Find(OperationId id) {
  const auto found = operations_.find(id);
  return found == operations_.end() ? nullptr : &found->second;
}

std::vector<Operation*> Operations::Unended() {
  std::vector<Operation*> unended;
  for (const OperationId id : tablets_ | std::views::keys) unended.push_back(&operations_.at(id));
  return unended;
}

std::vector<const Tablet*> Operations::TabletsOf(const Operation& operation) const {
  std::vector<const Tablet*> tablets;
  if (const auto found = tablets_.find(operation.id); found != tablets_.end()) {
    for (const Slot first : found->second) tablets.push_back(context_.map().FindTablet(first));
  }
  return tablets;
}

std::vector<SlotRange> Operations::Pinned() const {
  std::vector<SlotRange> pinned;
  for (const Operation& one : operations_ | std::views::values) {
    if (IsAnOrder(one) && IsRecent(one)) pinned.push_back(one.request.slots);
  }
  return pinned;
}

void Operations::SetBack(Operation& operation, std::string_view why) {
  if (!operation.IsAGoal()) return Overtake(operation, why);
  Mark("coordinator.move_set_back");
  const std::string remark = fmt::format("it was held up: {}", why);
  if (std::exchange(operation.remark, remark) != remark) Save(operation);
}

void Operations::Overtake(Operation& operation, std::string_view why) {
  if (operation.cause > Cause::kOperator || operation.state != OperationState::kRunning) return;
  Mark("coordinator.move_overtaken");
  operation.state = OperationState::kOvertaken;
  operation.remark = why;
  Save(operation);
  Announce(operation);
}

void Operations::OvertakeRepeated(const Operation& repeat, SlotRange slots, std::string_view why) {
  if (repeat.cause != Cause::kOperator) return;
  for (Operation* earlier : Unended()) {
    if (earlier->stage == Stage::kActive && repeat.Repeats(*earlier) &&
        earlier->request.slots.Overlaps(slots)) {
      Overtake(*earlier, why);
    }
  }
}

void Operations::SetStage(Operation& operation, Stage stage) {
  CHECK(operation.stage != Stage::kEnded && tablets_.at(operation.id).empty());
  operation.stage = stage;
  Save(operation);
  if (stage != Stage::kEnded) return;
  tablets_.erase(operation.id);
  operation.elapsed = AgeOf(context_, operation);
  operation.legs.clear();
  operation.donors.clear();
  if (operation.state != OperationState::kRunning) return;
  operation.state = operation.cancelled ? OperationState::kCancelled : OperationState::kDone;
  Announce(operation);
}

void Operations::Announce(const Operation& operation) const {
  if (operation.cause != Cause::kOperator) return;
  context_.events.Add("move", "the move of {} to {} is {}{}{}", Describe(operation.request.slots),
                      operation.request.to, NameOf(operation.state),
                      operation.remark.empty() ? "" : ": ", operation.remark);
}

bool Operations::IsRecent(const Operation& operation) const {
  return operation.stage != Stage::kEnded ||
         AgeOf(context_, operation) < operation.elapsed.value_or(Duration{}) + kKeptFor;
}

void Operations::WriteNotes() {
  for (const OperationId id : std::exchange(unsaved_, {})) {
    const Operation& operation = operations_.at(id);
    if (operation.cause == Cause::kOperator) Mark("coordinator.saved_a_move");
    context_.draft.PutNote(NoteName(id), ToStored(operation));
  }
}

// The newest record stays, so that ids go on rising; and so does that of the newest move.
void Operations::ForgetTheOld() {
  size_t orders = 0;
  size_t others = 0;
  std::vector<OperationId> forgotten;
  for (const auto& [id, one] : operations_ | std::views::reverse) {
    const size_t newer = IsAnOrder(one) ? orders++ : others++;
    if (newer == 0 || one.stage != Stage::kEnded) continue;
    if (newer >= (IsAnOrder(one) ? kOrdersKeptMax : kOthersKeptMax) || !IsRecent(one)) {
      forgotten.push_back(id);
    }
  }
  for (const OperationId id : forgotten) {
    context_.draft.PutNote(NoteName(id), "");
    unsaved_.erase(id);
    operations_.erase(id);
  }
}

void AddCounts(const Context& context, const Tablet& tablet, FillCounts& filled,
               Duration& handover) {
  for (const NodeId member : tablet.members) {
    const ReplicaStatus* replica = context.reports.StatusOf(member, tablet);
    if (replica == nullptr) continue;
    filled.Add(replica->filled);
    handover = std::max(handover, replica->handover);
  }
}

Duration AgeOf(const Context& context, const Operation& operation) {
  return std::chrono::milliseconds(
      std::max<WallMs>(1, context.clock.WallNow() - operation.began_at));
}

}  // namespace gimbal::coordination
