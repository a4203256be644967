#include "coordinator/decide/moves.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/refusal.h"

namespace gimbal::coordination {
namespace {

constexpr std::string_view kNotePrefix = "move/";

constexpr std::string_view kSuperseded = "a later move took";

// For a handover or a failover of the same slots, which takes less.
constexpr Duration kWaitMax = 1500ms;
// Each running move is looked at in every round of decisions.
constexpr size_t kRunningMax = 256;
// Every record is read by the next coordinator as it takes over.
constexpr size_t kRecordsMax = 1024;
constexpr Duration kPinnedFor = 10min;
// Each is kept in the record. A move makes two at most by itself.
constexpr size_t kChangesOfWayMax = 64;

std::string NoteName(MoveId id) {
  return fmt::format("{}{}", kNotePrefix, static_cast<uint64_t>(id));
}

// A move is not done until its donors have their memory back. But they free it in idle time, and a
// saturated one has none.
Duration FreeingTimeMax(uint64_t moved_bytes) {
  constexpr uint64_t kBytesPerMs = 500'000;
  return 5s + std::chrono::milliseconds(moved_bytes / kBytesPerMs);
}

}  // namespace

Moves::Moves(const Context& context, const Notes& notes) : context_(context) {
  for (const auto& [name, value] : notes) {
    if (!name.starts_with(kNotePrefix)) continue;
    std::optional<Record> record = FromStored<Record>(value);
    if (!record) continue;
    const Way asked = record->status.request.way;
    if (record->course.why.empty() && asked == Way::kCopyFirst) record->course.way = asked;
    records_[record->status.id] = *record;
  }
}

void Moves::Start(const MoveRequest& request, Admin::Reply<MoveId> reply) {
  const size_t running = std::ranges::count_if(
      records_, [](const auto& entry) { return entry.second.status.state == MoveState::kRunning; });
  if (running + waiting_.size() >= kRunningMax) {
    return reply(absl::ResourceExhaustedError("too many moves are running"));
  }
  Waiting waiting{request, std::move(reply), context_.clock.Now() + kWaitMax};
  if (TryToStart(waiting)) return;
  Mark("coordinator.move_waited");
  waiting_.push_back(std::move(waiting));
}

bool Moves::TryToStart(const Waiting& waiting) {
  const MoveId last = records_.empty() ? kBalancerMove : records_.rbegin()->first;
  const MoveId id{static_cast<uint64_t>(last) + 1};
  absl::StatusOr<MovePlan> plan = PlanMove(context_, waiting.request, id);
  if (plan.ok()) {
    Begin(waiting.request, id, *std::move(plan));
    context_.draft.WhenRecorded([id, reply = waiting.reply](const absl::Status& status) {
      reply(status.ok() ? absl::StatusOr<MoveId>(id) : status);
    });
  } else if (!absl::IsUnavailable(plan.status())) {
    waiting.reply(plan.status());
  } else if (context_.clock.Now() >= waiting.until) {
    waiting.reply(absl::FailedPreconditionError(plan.status().message()));
  } else {
    return false;
  }
  return true;
}

void Moves::Begin(const MoveRequest& request, MoveId id, MovePlan plan) {
  Record record{.status = {.id = id, .request = request},
                .target = plan.target,
                .began_at = context_.clock.WallNow(),
                .course = std::move(plan.course)};
  record.origins = OriginsOf(record);
  for (const Tablet& piece : plan.proposals) {
    const Tablet& old = *context_.map().FindTablet(piece.slots.first);
    if (piece.slots.first == old.slots.first) Supersede(old, request);
    if (piece.move != id) continue;
    record.pieces.push_back(
        {piece.slots, piece.epoch, static_cast<uint32_t>(piece.filling.size())});
  }
  if (!plan.proposals.empty()) context_.draft.PutTablets(std::move(plan.proposals));
  Save(records_[id] = std::move(record));
  context_.events.Add("move", "{} go to {}: an operator asked", Describe(request.slots),
                      request.to);
  AnnounceWay(request.slots, records_[id].course);
}

void Moves::AnnounceWay(SlotRange slots, const Course& course) const {
  context_.events.Add("move", "{} move by {}: {}", Describe(slots), NameOf(course.way), course.why);
}

absl::Status Moves::SetWay(MoveId id, Way way) {
  if (way == Way::kAuto) return absl::InvalidArgumentError("name one of the three ways");
  if (!records_.contains(id)) return absl::NotFoundError("there is no such move");
  Record* record = FindRunning(id);
  if (record == nullptr || record->course.cancelled || record->copy_time != Duration{}) {
    return Refusal("the move is no longer copying");
  }
  if (record->course.legs.empty()) return Refusal("an older coordinator has handled this move");
  if (record->course.earlier_ways.size() >= kChangesOfWayMax) {
    return Refusal("the move has changed its way too often");
  }
  record->course.forced = true;
  record->course.TurnTo(way, "an operator chose it");
  Save(*record);
  AnnounceWay(record->status.request.slots, record->course);
  KeepOnCourse(id, record->course);
  return absl::OkStatus();
}

bool Moves::KeepOnCourse(MoveId id, const Course& course) {
  LoadSharing sharing(context_);
  std::vector<Tablet> changed;
  bool moving = false;
  for (const Leg& leg : course.legs) {
    for (const Tablet& tablet : context_.map().Overlapping(leg.slots)) {
      // The balancer's steps share an id, and a later one may have taken a part that had arrived.
      if (tablet.move != id || (!course.cancelled && FinalMembers(tablet) != leg.to)) continue;
      moving = true;
      std::vector<Tablet> next = Steer(context_, course, leg, tablet, sharing);
      if (!next.empty() && next.front().epoch != tablet.epoch) {
        Mark("move.steered");
        CloseEpoch(tablet);
      }
      std::ranges::move(next, std::back_inserter(changed));
    }
  }
  if (!changed.empty()) context_.draft.PutTablets(std::move(changed));
  return moving;
}

void Moves::Correct(Record& record) {
  const MoveId id = record.status.id;
  if (record.review.ReviewDuring(context_, id, record.course)) {
    Save(record);
    AnnounceWay(record.status.request.slots, record.course);
  }
  KeepOnCourse(id, record.course);
}

void Moves::FollowBalancerSteps() {
  std::erase_if(balancer_steps_, [&](BalancerStep& step) {
    if (step.review.ReviewDuring(context_, kBalancerMove, step.course)) {
      AnnounceWay(step.course.legs.front().slots, step.course);
    }
    return !KeepOnCourse(kBalancerMove, step.course);
  });
}

// The tablets of one move pass to the target together, so that a client reloads its map only once.
// They do not wait for a tablet that lacks memory, since their donors may hold the memory that it
// needs. And a proposal that was cancelled before it started must be turned back before it can
// settle.
std::set<Slot> Moves::HeldBack() const {
  std::set<Slot> held;
  for (const auto& [id, record] : records_) {
    if (record.status.state != MoveState::kRunning) continue;
    const bool is_copying = IsCopying(record) && !LacksMemory(record);
    for (const Leg& leg : record.course.legs) {
      for (const Tablet& tablet : context_.map().Overlapping(leg.slots)) {
        if (tablet.move != id) continue;
        const bool redirects = FinalMembers(tablet).front() != tablet.Owner();
        const bool goes_on = record.course.cancelled && FinalMembers(tablet) == leg.from;
        if ((is_copying && redirects) || (goes_on && !tablet.started)) {
          held.insert(tablet.slots.first);
        }
      }
    }
  }
  return held;
}

// A move that has handed over ends when the lineage does, which is now up to the later one.
void Moves::Supersede(const Tablet& tablet, const MoveRequest& later) {
  Record* record = FindRunning(tablet.move);
  if (record == nullptr) return;
  Mark("coordinator.move_superseded");
  const std::string why = fmt::format("{} {} to {}", kSuperseded,
                                      Describe(tablet.slots.Intersect(later.slots)), later.to);
  if (!tablet.next_members.empty() && later.to != record->status.request.to) {
    return Overtake(tablet, why);
  }
  record->status.why = why;
  CloseEpoch(tablet);
}

void Moves::Review(MapVersion recorded) {
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    if (!TryToStart(waiting)) waiting_.push_back(std::move(waiting));
  }
  for (auto& [id, record] : records_) {
    if (record.status.state == MoveState::kRunning) Follow(record, recorded);
    // An overtaken move too: the pieces that no fault touched go on.
    if (record.status.state != MoveState::kDone) ShareRateAgain(record);
    if (record.status.state != MoveState::kRunning) MeasureAfter(record);
  }
  FollowBalancerSteps();
  ForgetTheOld();
}

void Moves::AbandonWaiting() {
  for (const Waiting& waiting : std::exchange(waiting_, {})) {
    waiting.reply(absl::UnavailableError("the coordinator stepped down"));
  }
}

void Moves::CloseEpoch(const Tablet& tablet) {
  Record* record = FindRunning(tablet.move);
  if (record == nullptr) return;
  AddCounts(tablet, record->status);
  for (const NodeId donor : tablet.donors) {
    if (!Includes(record->donors, donor)) record->donors.push_back(donor);
  }
  Save(*record);
}

void Moves::Overtake(const Tablet& tablet, std::string_view why) {
  OvertakeSuperseded(tablet, why);
  Record* record = FindRunning(tablet.move);
  if (record == nullptr) return;
  Mark("coordinator.move_overtaken");
  record->status.why = why;
  Finish(*record, MoveState::kOvertaken);
}

void Moves::OvertakeSuperseded(const Tablet& tablet, std::string_view why) {
  if (tablet.move == MoveId{}) return;
  const auto awaits_it = [&](const Record& record) {
    return std::ranges::any_of(record.pieces, [&](const Piece& piece) {
      return piece.slots.Overlaps(tablet.slots) && Awaits(record, piece, tablet);
    });
  };
  for (auto& [id, record] : records_) {
    if (id >= tablet.move) break;
    if (record.settled_in != 0 || !awaits_it(record)) continue;
    record.status.why = why;
    Finish(record, MoveState::kOvertaken);
  }
}

// A later move to the same target may still have to hand the slots over after they have settled.
// But it will not bring them back for a move that was cancelled.
bool Moves::Awaits(const Record& record, const Piece& piece, const Tablet& tablet) const {
  if (record.course.cancelled && tablet.move > record.status.id) return false;
  if (tablet.move == record.status.id || tablet.settled < piece.epoch) return true;
  const auto later = records_.find(tablet.move);
  return later != records_.end() && later->second.target == record.target;
}

void Moves::Follow(Record& record, MapVersion recorded) {
  if (record.settled_in == 0) {
    // Once a later move has taken some of the slots, the map no longer shows it.
    const bool superseded = !record.status.why.empty() && !record.course.cancelled;
    record.status.handed_over = (superseded && record.status.handed_over) || HasHandedOver(record);
    if (std::string why = FindDeadEnd(record); !why.empty()) {
      record.status.why = std::move(why);
      return Finish(record, MoveState::kOvertaken);
    }
    if (record.copy_time == Duration{} && !IsCopying(record)) {
      record.copy_time = std::max<Duration>(StatusOf(record).elapsed, 1ms);
    }
    if (!HasSettled(record)) return Correct(record);
    record.settled_in = context_.draft.version();
  }
  const bool is_measured = record.review.ReviewAfter(context_, record.course);
  if (recorded < record.settled_in || !is_measured) return;
  const Instant now = context_.clock.Now();
  if (!record.freed_by) record.freed_by = now + FreeingTimeMax(record.status.filled.bytes);
  if (const Nodes freeing = StillFreeing(record); !freeing.empty()) {
    if (now < *record.freed_by) return;
    std::string& why = record.status.why;
    why += fmt::format("{}{} had not yet given all the memory back", why.empty() ? "" : "; ",
                       context_.List(freeing));
  }
  // The lineage has ended, but a later move may have ended it somewhere else.
  const auto is_elsewhere = [&](const Tablet& one) { return one.Owner().server != record.target; };
  const std::span<const Tablet> tablets = context_.map().Overlapping(record.status.request.slots);
  if (record.status.why.starts_with(kSuperseded) &&
      (record.course.cancelled || std::ranges::any_of(tablets, is_elsewhere))) {
    return Finish(record, MoveState::kOvertaken);
  }
  if (record.course.cancelled) return Finish(record, MoveState::kCancelled);
  record.status.handed_over = true;
  Finish(record, MoveState::kDone);
}

// A move ends with a first figure for the latency after it, which gets better for a little while.
void Moves::MeasureAfter(Record& record) {
  if (record.course.legs.empty()) return;
  if (!record.review.HasEnded(context_.clock.Now())) {
    record.review.ReviewAfter(context_, record.course);
    return;
  }
  if (HasTablets(record)) return;
  record.course.legs.clear();
  record.origins.clear();
  Save(record);
}

// What the pieces that have finished no longer use goes to the rest.
void Moves::ShareRateAgain(const Record& record) {
  const MoveRequest& request = record.status.request;
  if (request.rate_max == 0) return;
  const std::span<const Tablet> old = context_.map().Overlapping(request.slots);
  if (std::ranges::find(old, record.status.id, &Tablet::move) == old.end()) return;
  std::vector<Tablet> tablets(old.begin(), old.end());
  DivideRate(context_.load, request.rate_max, record.status.id, tablets);
  // A cap that was lifted for a server that is leaving stays lifted.
  for (size_t i = 0; i < old.size(); ++i) {
    if (old[i].rate_max == 0) tablets[i].rate_max = 0;
  }
  const auto about_the_same = [](const Tablet& before, const Tablet& after) {
    return after.rate_max <= before.rate_max + before.rate_max / 4;
  };
  if (!std::ranges::equal(old, tablets, about_the_same)) {
    context_.draft.PutTablets(std::move(tablets));
  }
}

// A fault that repair can do nothing about.
std::string Moves::FindDeadEnd(const Record& record) const {
  for (const Piece& piece : record.pieces) {
    for (const Tablet& tablet : context_.map().Overlapping(piece.slots)) {
      if (context_.IsUnavailable(tablet)) return Describe(tablet.slots) + " are unavailable";
      if (tablet.move == record.status.id && !context_.AllLive(tablet.members)) {
        return "a member of " + Describe(tablet.slots) + " is down, and cannot be replaced";
      }
    }
  }
  return "";
}

bool Moves::HasHandedOver(const Record& record) const {
  return std::ranges::all_of(context_.map().Overlapping(record.status.request.slots),
                             [&](const Tablet& tablet) {
                               return tablet.started && tablet.Owner().server == record.target;
                             });
}

bool Moves::IsCopying(const Record& record) const {
  for (const Tablet& tablet : context_.map().Overlapping(record.status.request.slots)) {
    if (tablet.move != record.status.id) continue;
    for (const NodeId member : tablet.filling) {
      const ReplicaStatus* status = context_.reports.StatusOf(member, tablet);
      if (status == nullptr || status->slots_incomplete > 0) return true;
    }
  }
  return false;
}

bool Moves::LacksMemory(const Record& record) const {
  const auto lacks = [&](const Tablet& tablet) {
    return tablet.move == record.status.id && std::ranges::any_of(tablet.filling, [&](NodeId one) {
             return context_.reports.LacksMemory(one, tablet);
           });
  };
  return std::ranges::any_of(context_.map().Overlapping(record.status.request.slots), lacks);
}

bool Moves::HasSettled(const Record& record) const {
  return std::ranges::all_of(record.pieces, [&](const Piece& piece) {
    return std::ranges::none_of(context_.map().Overlapping(piece.slots), [&](const Tablet& tablet) {
      return Awaits(record, piece, tablet);
    });
  });
}

Nodes Moves::StillFreeing(const Record& record) const {
  Nodes freeing;
  for (const NodeId donor : context_.Live(record.donors)) {
    if (!context_.reports.Hears(donor.server) || NodeOn(freeing, donor.server)) continue;
    const Report& report = *context_.reports.Latest(donor);
    if (report.map_version < record.settled_in || report.freeing) freeing.push_back(donor);
  }
  return freeing;
}

void Moves::Finish(Record& record, MoveState state) {
  record.status = StatusOf(record);
  record.copy_time = record.status.copy_time;
  // The legs of a move that does not count as cancelled must point forwards, for the next cancel.
  if (record.course.cancelled && state != MoveState::kCancelled) record.course.Cancel();
  record.course.cancelled = state == MoveState::kCancelled;
  record.status.state = state == MoveState::kCancelled ? MoveState::kOvertaken : state;
  if (state == MoveState::kDone) {
    if (!record.course.earlier_ways.empty()) MakeUpCounts(record);
    record.status.bytes_total = record.status.filled.bytes;
  }
  record.pieces.clear();
  record.donors.clear();
  Save(record);
  const MoveStatus& status = record.status;
  context_.events.Add("move", "the move of {} to {} is {}{}{}", Describe(status.request.slots),
                      status.request.to, NameOf(state), status.why.empty() ? "" : ": ", status.why);
}

// The newest record stays, so that ids go on rising.
void Moves::ForgetTheOld() {
  for (auto next = records_.begin(); records_.size() > 1 && next != std::prev(records_.end());) {
    const auto entry = next++;
    if (entry->second.status.state == MoveState::kRunning) continue;
    if (records_.size() <= kRecordsMax && IsPinned(entry->second)) return;
    if (HasTablets(entry->second)) continue;
    context_.draft.PutNote(NoteName(entry->first), "");
    unsaved_.erase(entry->first);
    records_.erase(entry);
  }
}

std::vector<SlotRange> Moves::Pinned() const {
  std::vector<SlotRange> pinned;
  for (const auto& [id, record] : records_) {
    if (IsPinned(record)) pinned.push_back(record.status.request.slots);
  }
  return pinned;
}

bool Moves::IsPinned(const Record& record) const {
  const std::chrono::milliseconds age(context_.clock.WallNow() - record.began_at);
  return record.status.state == MoveState::kRunning || age < record.status.elapsed + kPinnedFor;
}

Moves::Record* Moves::FindRunning(MoveId id) {
  const auto found = records_.find(id);
  const bool running = found != records_.end() && found->second.status.state == MoveState::kRunning;
  return running ? &found->second : nullptr;
}

void Moves::WriteNotes() {
  for (const MoveId id : std::exchange(unsaved_, {})) {
    Mark("coordinator.saved_a_move");
    context_.draft.PutNote(NoteName(id), ToStored(records_.at(id)));
  }
}

}  // namespace gimbal::coordination
