// How Moves cancels a move, also one that was repeated or overtaken.

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "coordinator/decide/moves.h"
#include "coordinator/decide/refusal.h"

namespace gimbal::coordination {
namespace {

bool HasArrived(const Tablet& tablet) {
  return tablet.filling.empty() && tablet.next_members.empty();
}

bool IsUnderWay(const ClusterMap& map, const MoveStatus& move) {
  return std::ranges::any_of(map.Overlapping(move.request.slots), [&](const Tablet& tablet) {
    return tablet.move == move.id && !HasArrived(tablet);
  });
}

// The members that the slot had before that move, and before those that it repeats.
const Nodes* OriginOf(const Moves::Record& record, Slot slot) {
  const std::vector<Leg>& legs = record.course.legs;
  const auto leg =
      std::ranges::partition_point(legs, [&](const Leg& one) { return one.slots.last < slot; });
  if (leg == legs.end() || leg->slots.first > slot) return nullptr;
  if (record.origins.size() == legs.size()) return &record.origins[leg - legs.begin()];
  return record.course.cancelled ? &leg->to : &leg->from;
}

// For a tablet of that move which no cancel can send back.
std::string WayBack(const ClusterMap& map, const Moves::Record& record, const Tablet& tablet) {
  const SlotRange slots = tablet.slots.Intersect(record.status.request.slots);
  const Nodes* origin = OriginOf(record, slots.first);
  const ServerInfo* owner = origin == nullptr ? nullptr : map.FindServer(origin->front().server);
  if (owner == nullptr) return "`gimbal move`";
  return fmt::format("`gimbal move {}-{} --to {}`", slots.first, slots.last, owner->name);
}

}  // namespace

std::vector<Nodes> Moves::OriginsOf(const Record& record) const {
  std::vector<Nodes> origins;
  bool differ = false;
  for (const Leg& leg : record.course.legs) {
    const auto earlier = records_.find(context_.map().FindTablet(leg.slots.first)->move);
    const bool repeats = earlier != records_.end() && earlier->second.target == record.target;
    const Nodes* origin = repeats ? OriginOf(earlier->second, leg.slots.first) : nullptr;
    origins.push_back(origin == nullptr ? leg.from : *origin);
    differ |= origins.back() != leg.from;
  }
  return differ ? origins : std::vector<Nodes>();
}

bool Moves::HasTablets(const Record& record) const {
  return std::ranges::any_of(context_.map().Overlapping(record.status.request.slots),
                             [&](const Tablet& tablet) { return tablet.move == record.status.id; });
}

// A cancel never touches the tablets of a later move. So it is refused if that move would go on
// taking them to the same target, or has left it nothing to send back.
absl::Status Moves::CheckCancel(const Record& record) const {
  const bool is_under_way = IsUnderWay(context_.map(), record.status);
  for (const Tablet& tablet : context_.map().Overlapping(record.status.request.slots)) {
    if (record.status.state == MoveState::kDone) break;
    const auto later = records_.find(tablet.move);
    if (tablet.move <= record.status.id || later == records_.end() || HasArrived(tablet)) continue;
    if (later->second.course.cancelled) continue;
    if (is_under_way && later->second.target != record.target) continue;
    if (later->second.course.legs.empty()) {
      return Refusal(
          "move {} is now taking {} to {}, and cannot be cancelled since an older coordinator has "
          "handled it; send them back with {}",
          static_cast<uint64_t>(tablet.move), Describe(tablet.slots),
          later->second.status.request.to, WayBack(context_.map(), record, tablet));
    }
    return Refusal("move {0} is now taking {1} to {2}; give `gimbal cancel {0}` first",
                   static_cast<uint64_t>(tablet.move), Describe(tablet.slots),
                   later->second.status.request.to);
  }
  if (!is_under_way && record.status.state != MoveState::kRunning) {
    return Refusal("the move has already ended");
  }
  if (is_under_way && record.course.legs.empty()) {
    return Refusal(
        "an older coordinator has handled this move; send its slots back with `gimbal move`");
  }
  return absl::OkStatus();
}

void Moves::Reopen(Record& record) {
  record.status.state = MoveState::kRunning;
  // Its counts include the present epochs, which would be added again.
  record.status.filled = {};
  record.status.bytes_total = 0;
  record.settled_in = 0;
  record.copy_time = {};
  record.review = {};
  record.freed_by.reset();
  for (const Tablet& tablet : context_.map().Overlapping(record.status.request.slots)) {
    if (tablet.move != record.status.id) continue;
    record.pieces.push_back(
        {tablet.slots, tablet.epoch, static_cast<uint32_t>(tablet.filling.size())});
  }
}

absl::Status Moves::Cancel(MoveId id) {
  const auto found = records_.find(id);
  if (found == records_.end()) return absl::NotFoundError("there is no such move");
  Record& record = found->second;
  if (record.course.cancelled) return absl::OkStatus();
  if (absl::Status status = CheckCancel(record); !status.ok()) return status;
  if (!IsUnderWay(context_.map(), record.status)) return absl::OkStatus();
  Mark("move.cancelled");
  // Only a fault or a later move has given it a reason so far.
  std::string& why = record.status.why;
  why = why.empty()
            ? "an operator cancelled it"
            : fmt::format("an operator cancelled it; some slots had left it before: {}", why);
  if (record.status.state != MoveState::kRunning) Reopen(record);
  // What a later move has taken does not go back, so the cancel does not wait for it.
  for (const Piece& piece : std::exchange(record.pieces, {})) {
    for (const Tablet& tablet : context_.map().Overlapping(piece.slots)) {
      if (tablet.move > id) continue;
      record.pieces.push_back({piece.slots.Intersect(tablet.slots), piece.epoch, piece.fillers});
    }
  }

  std::vector<Leg>& legs = record.course.legs;
  if (const auto origins = std::exchange(record.origins, {}); origins.size() == legs.size()) {
    for (size_t i = 0; i < legs.size(); ++i) legs[i].from = origins[i];
  }
  for (const Leg& leg : legs) {
    if (leg.from.front().server == record.target) continue;
    for (const Tablet& tablet : context_.map().Overlapping(leg.slots)) {
      if (tablet.move == id)
        OvertakeSuperseded(tablet, "a later move took over, and was cancelled");
    }
  }
  record.course.Cancel();
  record.status.request.rate_max = 0;
  Save(record);
  context_.events.Add("move", "{} go back: an operator asked",
                      Describe(record.status.request.slots));
  KeepOnCourse(id, record.course);
  return absl::OkStatus();
}

}  // namespace gimbal::coordination
