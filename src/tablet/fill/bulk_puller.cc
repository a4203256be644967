#include "tablet/fill/bulk_puller.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "base/marks.h"
#include "tablet/fill/donor.h"
#include "tablet/fill/tombstone_bound.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// Only reached when slots are nearly empty, or a donor has stopped answering.
constexpr size_t kPullsInFlightMax = 16;
// Pulling waits while so many slots are being finished. Only tiny ones can come that fast.
constexpr size_t kSlotsBuiltMax = 256;
// A capped fill asks for this much of its rate at a time.
constexpr Duration kRateStep = 10ms;
// A donor that keeps a pull waiting for longer is probed in each tick.
constexpr Duration kProbeAfter = 100ms;
// How soon to look again when the pool has not faulted enough memory in yet.
constexpr Duration kColdPoolWait = 200us;
// Bounds the work of one chunk when slots are nearly empty.
constexpr size_t kSlotsPerPullMax = 128;
// Where its two fillers meet, both fetch the slots that they have in flight.
constexpr size_t kPullsOfALastCopy = 32;
// Bounds the search for slots that a donor has not refused.
constexpr size_t kSlotsSkippedMax = 4 * kSlotsPerPullMax;
// Choosing looks at every fill, and there may be thousands. A more urgent fill that appears waits
// for at most this many pulls.
constexpr size_t kFillsChosenMax = 32;
// A member whose log stays behind, as when it has been replaced unawares, must not ask in a loop.
constexpr uint32_t kTimesBehindMax = 16;
constexpr Duration kRestWhenBehind = 20ms;
constexpr Duration kStuckRetryInterval = 250ms;
// A shorter time with no pull in flight may be only the gap before the next try.
constexpr Duration kRestMin = 2s;

bool IsUncapped(const Fill& fill, Instant now) {
  return fill.is_pressed || now < fill.uncapped_until;
}

uint64_t RateMaxOf(const Context& context, const Fill& fill, const Tablet& lineage) {
  return IsUncapped(fill, context.clock.Now()) ? 0 : context.map.RateMaxOf(lineage);
}

// A clean stop is no crash, so what it saved still counts as one of the three copies.
bool HasLoadedTheThirdCopy(const Context& context, const Tablet& tablet, const Copy& copy) {
  const Copy* older = copy.CompleteOlder();
  return older != nullptr && older->loaded && !older->lacks_tail &&
         older->installed >= tablet.settled && !tablet.IsRecovering() &&
         context.map.CountCompleteCopies(tablet) < kCopies && !Planted("disk.heir_makes_way");
}

// It is that only together with the later writes, which its stand-in has.
bool AnyMayHaveTheChanges(const Fill& fill, const SlotTask& task, NodeId self) {
  return std::ranges::any_of(fill.live_holders, [&](NodeId holder) {
    return holder != self && !Includes(task.refused, holder) &&
           !Includes(task.have_only_the_whole, holder);
  });
}

}  // namespace

void BulkPuller::Advance() {
  if (wake_at_ == Instant::max()) return;
  const Instant now = context_.clock.Now();
  if (now < wake_at_) return;
  wake_at_ = Instant::max();
  if (!fills_.AnyIncomplete()) return;
  while (pulls_.size() < kPullsInFlightMax && built_.size() < kSlotsBuiltMax) {
    // A full server finishes one slot at a time, since only a complete slot gives memory back.
    const bool is_full = context_.pool.RoomForCopies() <= room_lacked_;
    if (is_full) fills_.NoteLackOfRoom(now);
    if (is_full && !pulls_.empty()) return;
    Fill* fill = NextFill(now);
    if (fill == nullptr) return;
    const Tablet& lineage = *fills_.Lineage(*fill);
    const size_t bytes = window_.NextPullBytes(BytesInFlight());
    if (bytes == 0) return;
    if (fill->pulled_at == Instant::min()) {
      if (donors_.PartnerIn(lineage) > context_.self) std::ranges::reverse(fill->ready);
      fill->pulled_at = now;
    }
    const SlotTask& first = fill->ready.front();
    const Slot slot = first.slot;
    if (NeedsNoDonor(first)) {
      fill->ready.pop_front();
      fills_.Extend(*fill, slot, slots_[slot].copy->since);
      wake_at_ = now;
      return;
    }
    const auto donor = first.donor ? first.donor : donors_.PickForSweep(lineage, first);
    if (!donor) {
      fill->ready.pop_front();
      GiveUp(*fill, slot);
      continue;
    }
    if (!context_.store.Warm(BytesInFlight() + bytes, bytes_to_come_)) {
      wake_at_ = std::min(wake_at_, now + kColdPoolWait);
      return;
    }
    StartPull(*fill, *donor, std::min(bytes, fills_.RoomFor(*fill)), now);
    if (!is_full) next_fills_.pop_front();
  }
}

size_t BulkPuller::BytesInFlight() const {
  size_t bytes = 0;
  for (const auto& [id, pull] : pulls_)
    bytes += std::max<int64_t>(pull.bytes_due, 1) + excess_bytes_;
  return bytes;
}

Fill* BulkPuller::NextFill(Instant now) {
  for (; !next_fills_.empty(); next_fills_.pop_front()) {
    Fill* fill = fills_.Find(next_fills_.front());
    if (fill != nullptr && MayPull(*fill, now)) return fill;
  }
  ChooseNextFills(now);
  return next_fills_.empty() ? nullptr : fills_.Find(next_fills_.front());
}

bool BulkPuller::MayPull(Fill& fill, Instant now) {
  const Tablet* tablet =
      fill.ready.empty() || fill.waits_for_memory ? nullptr : fills_.Lineage(fill);
  if (tablet == nullptr || fills_.RoomFor(fill) <= room_lacked_) return false;
  if (fills_.StandsIn(fill)) return false;
  const auto rate_max = static_cast<double>(RateMaxOf(context_, fill, *tablet));
  Instant allowed = rate_max == 0 ? now : fill.rate_cap.ReadyAt(rate_max, now);
  // When the absentee is back, the map that replaces this shard comes before the seal does.
  const bool awaits = tablet->AwaitsAnAbsentee() && !Includes(tablet->returned, context_.self);
  if ((awaits && !fill.is_pressed) || !Includes(tablet->members, context_.self)) {
    allowed = fill.began_at + kAbsenteeWait;
  }
  allowed = std::max(allowed, fill.rests_until);
  if (allowed > now) wake_at_ = std::min(wake_at_, allowed);
  return allowed <= now;
}

// Repairs before moves; among them the fewest complete copies first, then in turn.
void BulkPuller::ChooseNextFills(Instant now) {
  std::tuple<bool, ptrdiff_t> best_rank;
  std::vector<const Fill*> best;
  for (auto& [ref, fill] : fills_.all()) {
    if (!MayPull(fill, now)) continue;
    const Tablet& tablet = *fills_.Lineage(fill);
    const std::tuple rank(!context_.map.IsRestoring(tablet), -std::ssize(tablet.filling));
    if (best.empty() || rank < best_rank) {
      best.clear();
      best_rank = rank;
    }
    if (rank == best_rank) best.push_back(&fill);
  }
  const auto chosen = std::span(best).first(std::min(best.size(), kFillsChosenMax));
  std::ranges::partial_sort(best, best.begin() + std::ssize(chosen), {}, [](const Fill* fill) {
    return std::tie(fill->pulled_at, fill->tablet);
  });
  for (const Fill* fill : chosen) next_fills_.push_back(fill->tablet);
  bytes_to_come_ = fills_.BytesToCome();
}

void BulkPuller::StartPull(Fill& fill, NodeId donor, size_t bytes, Instant now) {
  const Tablet& lineage = *fills_.Lineage(fill);
  const uint64_t rate_max = RateMaxOf(context_, fill, lineage);
  if (rate_max != 0) bytes = std::clamp<size_t>(rate_max / (1s / kRateStep), 1, bytes);
  Pull pull{.tablet = fill.tablet,
            .donor = donor,
            .bytes_due = static_cast<int64_t>(bytes),
            .heard_at = now};
  SlotPull message{.id = ++pulls_started_, .bytes = static_cast<uint32_t>(bytes)};
  // Slots that this donor has refused keep their places and do not end the pull. In a recovery they
  // lie all over the queue, and each would cost a round trip.
  std::vector<SlotTask> skipped;
  const bool has_partner = donors_.PartnerIn(lineage).has_value();
  const size_t slots_max = std::min(
      slots_per_pull_, has_partner ? 1 + lineage.slots.Size() / kPullsOfALastCopy : SIZE_MAX);
  while (!fill.ready.empty() && pull.tasks.size() < slots_max &&
         skipped.size() < kSlotsSkippedMax) {
    SlotTask& task = fill.ready.front();
    if (task.donor.value_or(donor) != donor || NeedsNoDonor(task)) break;
    if (!pull.tasks.empty() && Includes(task.passed_over, donor)) break;
    if (has_partner && !pull.tasks.empty() && donors_.PickForSweep(lineage, task) != donor) break;
    if (Includes(task.refused, donor)) {
      skipped.push_back(std::move(task));
    } else {
      const Version shrunk_to = slots_[task.slot].copy->shrunk_to;
      if (std::exchange(task.shrunk_to, shrunk_to) != shrunk_to) task.BeginAgain();
      ChooseWay(task);
      message.asks.push_back(AskFor(task));
      pull.tasks.push_back(std::move(task));
    }
    fill.ready.pop_front();
  }
  for (SlotTask& task : std::views::reverse(skipped)) fill.ready.push_front(std::move(task));
  fill.pulled_at = now;
  is_pressed_ = fill.is_pressed || HasItsLastCopy(context_.map, lineage);
  // In advance, until the pull ends and what it brought is known.
  pull.is_capped = rate_max != 0;
  Spend(fill, pull, pull.bytes_due);
  donors_.OnAsked(donor);
  pulls_.emplace(message.id, std::move(pull));
  message.oldest_awaited =
      std::ranges::find(pulls_, donor, [](const auto& entry) { return entry.second.donor; })->first;
  context_.outbox.Send(donor, message);
}

bool BulkPuller::NeedsNoDonor(const SlotTask& task) const {
  return !task.tried_own_copy && !task.donor && fills_.OwnCopySuffices(task.slot);
}

SlotAsk BulkPuller::AskFor(const SlotTask& task) const {
  const SlotState& state = slots_[task.slot];
  const Copy* kept = state.copy->CompleteOlder();
  return {.slot = task.slot,
          .since = state.copy->since,
          .cursor = task.cursor,
          .kept = fills_.KeptThrough(task.slot),
          .kept_through = kept == nullptr ? Version{} : kept->through,
          .recovered = state.recovered,
          .segment_bytes = static_cast<uint32_t>(
              task.way == SlotTask::Way::kBuilt ? context_.chunk_bytes.segments : 0)};
}

void BulkPuller::Spend(Fill& fill, const Pull& pull, int64_t bytes) {
  if (pull.is_capped) fill.rate_cap.Spend(static_cast<double>(bytes));
}

void BulkPuller::GiveUp(Fill& fill, Slot slot) {
  Mark("fill.found_no_donor");
  if (Planted("fill.guesses_when_lost")) return fills_.Extend(fill, slot, Version{});
  fills_.SetLost(fill, slot, true);
  fill.stuck.push_back({slot});
}

void BulkPuller::OnChunk(NodeId from, const SlotChunk& chunk) {
  const Instant now = context_.clock.Now();
  PullPatience& patience = patience_[from];
  patience.OnChunk(now);
  answered_at_ = now;
  const auto found = pulls_.find(chunk.id);
  if (found == pulls_.end() || found->second.donor != from) return;
  Pull& pull = found->second;
  Fill* fill = fills_.Find(pull.tablet);
  bool sound = fill != nullptr && chunk.index == pull.chunks_received;
  size_t bytes = 0;
  for (const SlotPart& part : chunk.parts) {
    sound = sound && !pull.tasks.empty() && Merge(*fill, pull, part);
    bytes += part.records.size();
  }
  pull.bytes_due -= static_cast<int64_t>(bytes);
  const Duration wait = now - std::exchange(pull.heard_at, now);
  patience.OnWaited(wait, pull.chunks_received == 0);
  ++pull.chunks_received;
  window_.NoteReceived(bytes, chunk.is_paced);

  if (sound && !chunk.last) return;
  // A sweep for changes reads far more than it sends, and that is what the window must cover.
  if (sound && !pull.tasks.empty()) {
    window_.NoteReceived(std::max<int64_t>(pull.bytes_due, 0), chunk.is_paced);
  }
  excess_bytes_ = std::max<int64_t>(-pull.bytes_due, 0);
  slots_per_pull_ = pull.tasks.empty() ? std::min(slots_per_pull_ * 2, kSlotsPerPullMax)
                                       : (slots_per_pull_ + 1) / 2;
  End(found, true);
}

// Returns false if the slot has been put aside, to be pulled later.
bool BulkPuller::MakeRoomBesideLoadedCopies(Fill& fill, Pull& pull, const SlotPart& part) {
  if (slots_.FitsBesideLoadedCopies(part.slot)) return true;
  const Tablet* lineage = fills_.Lineage(fill);
  bool may_give_up = lineage == nullptr || slots_.MayGiveUpLoadedCopies(*lineage);
  const bool is_whole = part.version == Version{};
  SlotTask& task = pull.tasks.front();
  if (may_give_up && is_whole && lineage != nullptr &&
      HasLoadedTheThirdCopy(context_, *lineage, *slots_[part.slot].copy)) {
    if (!Includes(task.have_only_the_whole, pull.donor)) {
      task.have_only_the_whole.push_back(pull.donor);
    }
    const bool ends = part.status == SlotPart::Status::kEnd;
    if (ends && part.records.size() <= context_.pool.RoomForCopies()) return true;
    if (AnyMayHaveTheChanges(fill, task, context_.self)) {
      Mark("fill.kept_a_loaded_copy");
      PutOff(fill, pull, part);
      return false;
    }
  }
  if ((is_whole && may_give_up && pull.donor != context_.self) ||
      Planted("disk.makes_way_for_an_incomplete_copy")) {
    slots_.FreeLoadedCopiesThatAreBehind(part.slot);
    return true;
  }
  if (may_give_up || !is_whole || part.status == SlotPart::Status::kEnd) return true;
  // Another donor may have just the changes, or the coordinator a server with more room.
  Mark("fill.kept_a_loaded_copy");
  fills_.NoteLackOfRoom(context_.clock.Now());
  fill.stuck.push_back({part.slot});
  pull.tasks.pop_front();
  return false;
}

// Returns false if the rest of the pull is of no use.
bool BulkPuller::Merge(Fill& fill, Pull& pull, const SlotPart& part) {
  SlotTask& task = pull.tasks.front();
  if ((part.slot != task.slot || part.from != task.cursor) && !Planted("fill.mixes_two_sweeps")) {
    Mark("fill.chunk_of_another_sweep");
    return false;
  }
  Copy& copy = *slots_[task.slot].copy;
  if (task.shrunk_to != copy.shrunk_to) return false;
  if (part.status == SlotPart::Status::kRefused) {
    SlotTask again{.slot = task.slot,
                   .tried_own_copy = task.tried_own_copy,
                   .refused = std::move(task.refused),
                   .passed_over = std::move(task.passed_over),
                   .have_only_the_whole = std::move(task.have_only_the_whole)};
    again.refused.push_back(pull.donor);
    // A partner's refusal would be out of date by the end of the queue.
    const Tablet* lineage = fills_.Lineage(fill);
    const bool is_next = lineage != nullptr && donors_.PartnerIn(*lineage) == pull.donor;
    fill.ready.insert(is_next ? fill.ready.begin() : fill.ready.end(), std::move(again));
    pull.tasks.pop_front();
    return true;
  }
  const bool begins = part.from.copy != part.next.copy || part.from.after != part.next.after;
  if (begins) OnSweepBegun(task, part);
  if (GivesUpIfOutrun(task)) return false;
  if (copy.older != nullptr && !MakeRoomBesideLoadedCopies(fill, pull, part)) return false;
  if (copy.older != nullptr && !AdmitBesideOldCopy(fill, pull, part)) {
    PutOff(fill, pull, part);
    return false;
  }
  if (!fills_.TakeRoom(fill, part.records.size())) {
    room_lacked_ = part.records.size();
    return false;
  }
  if (!TakeIn(fill, task, part)) return false;
  NoteProgress(context_, fill);
  task.donor = pull.donor;
  task.cursor = part.next;
  std::optional<SweepEnd> end;
  if (part.status == SlotPart::Status::kEnd) end = {part.version, part.commit};
  if (!end || task.builder != nullptr) fills_.SetLost(fill, task.slot, false);
  if (task.builder != nullptr && (end || !HasRoomToBuild(task.slot))) {
    Seal({fill.tablet, std::move(task), end});
  } else if (end) {
    EndSweep(fill, std::move(task), *end);
  } else {
    return true;
  }
  pull.tasks.pop_front();
  return end.has_value();
}

// Returns false if the records are malformed.
bool BulkPuller::TakeIn(Fill& fill, SlotTask& task, const SlotPart& part) {
  Copy& copy = *slots_[task.slot].copy;
  BulkRun surveyed_here;
  if (part.surveyed == nullptr && !surveyed_here.Survey(part.records, slots_.secret()))
    return false;
  BulkRun& run = part.surveyed != nullptr ? *part.surveyed : surveyed_here;
  copy.has_needless_tombstones = false;
  if (task.records_left) *task.records_left -= std::min(*task.records_left, run.RecordCount());
  if (task.builder != nullptr) {
    const size_t before = task.builder->NeededBytes();
    task.builder->Add(run);
    fill.NoteArrived(std::max(task.builder->NeededBytes(), before) - before);
    return true;
  }
  const size_t before = copy.records->NeededBytes();
  copy.records->Expect(part.record_count);
  copy.records->MergeBulk(run);
  fill.NoteStored(copy, before);
  return true;
}

void BulkPuller::EndSweep(Fill& fill, SlotTask task, SweepEnd end) {
  if (!HasCaughtUp(task.slot, end.commit)) {
    fills_.SetLost(fill, task.slot, false);
    if (++task.times_behind > kTimesBehindMax) {
      fill.rests_until = context_.clock.Now() + kRestWhenBehind;
    }
    return fill.ready.push_back(std::move(task));
  }
  sizes_.erase(task.slot);
  if (!task.lacks_tombstones || end.version == Version{}) {
    fills_.Extend(fill, task.slot,
                  Planted("fill.trusts_an_incomplete_donor") ? Version{} : end.version);
  } else if (!fills_.TryToAbsorbOwnCopy(fill, task.slot, end.version)) {
    fill.stuck.push_back({task.slot});
  }
}

// A sweep leaves out keys that have been rewritten. Until those writes have come by the log and
// been applied the copy lacks the keys altogether, and a member that has been removed never gets
// them.
bool BulkPuller::HasCaughtUp(Slot slot, Version donors_commit) {
  SlotState& state = slots_[slot];
  if (Planted("fill.ends_ahead_of_the_log")) return true;
  Replica& replica = *state.replica;
  if (!replica.IsOwner()) replica.CommitThrough(donors_commit);
  // A backup that inherited nothing may never hear that its epoch has started.
  const bool has_all_earlier_epochs = replica.log().empty();
  return state.CommitOf(*state.copy) >= donors_commit ||
         (has_all_earlier_epochs && EpochOf(donors_commit) < replica.ref().epoch);
}

BulkPuller::Pulls::iterator BulkPuller::End(Pulls::iterator at, bool answered) {
  Wake();
  Pull& pull = at->second;
  if (answered) {
    donors_.OnAnswered(pull.donor);
  } else {
    donors_.OnTimedOut(pull.donor, pull.heard_at);
  }
  if (Fill* fill = fills_.Find(pull.tablet)) {
    Spend(*fill, pull, -pull.bytes_due);
    const bool stays = answered || (context_.map.IsLive(pull.donor.server) &&
                                    patience_[pull.donor].IsWorthStaying(context_.clock.Now()));
    for (SlotTask& task : std::views::reverse(pull.tasks)) {
      if (!stays) {
        task.donor.reset();
        task.BeginAgain();
      }
      fill->ready.push_front(std::move(task));
    }
  }
  return pulls_.erase(at);
}

void BulkPuller::OnEcho(NodeId from, const Echo& echo) {
  echo_came_at_ = context_.clock.Now();
  patience_[from].OnEcho(echo_came_at_);
  window_.OnEcho(echo_came_at_ -
                 std::clamp(echo.probe_sent_at, echo_came_at_ - kRestMin, echo_came_at_));
}

void BulkPuller::Tick(Instant now) {
  Wake();
  window_.Tick(now);
  if (now - asked_at_ > kRestMin) answered_at_ = now;
  if (!pulls_.empty()) asked_at_ = now;
  // It grows only afterwards, or pulls that were sent together would each double it in turn.
  std::map<NodeId, Duration> too_short;
  std::set<NodeId> slow;
  for (auto at = pulls_.begin(); at != pulls_.end();) {
    const Pull& pull = at->second;
    const Duration patience = patience_[pull.donor].value();
    const Duration waited = now - pull.heard_at;
    if (waited > kProbeAfter) slow.insert(pull.donor);
    if (waited < patience && context_.map.IsLive(pull.donor.server)) {
      ++at;
      continue;
    }
    // If probes get through, the link may only be slow, and then asking again as soon would never
    // get an answer. If not it is cut, and a longer wait would only outlast the cut.
    if (echo_came_at_ > pull.heard_at || Planted("fill.grows_patient_in_a_cut")) {
      too_short[pull.donor] = patience;
    }
    at = End(at, false);
  }
  for (const NodeId donor : slow) context_.outbox.Send(donor, Probe{now});
  for (const auto& [donor, patience] : too_short) patience_[donor].OnTooShort(patience);
  if (pulls_.empty() && !fills_.AnyIncomplete()) {
    donors_.Forget();
    patience_.clear();
    sizes_.clear();
    excess_bytes_ = 0;
    admitted_at_ = now;
  }

  if (now - stuck_retried_at_ < kStuckRetryInterval) return;
  stuck_retried_at_ = now;
  room_lacked_ = 0;
  for (auto& [ref, fill] : fills_.all()) {
    for (SlotTask& task : std::exchange(fill.stuck, {})) {
      if (!fills_.TryToAbsorbOwnCopy(fill, task.slot)) fill.ready.push_back(std::move(task));
    }
  }
}

}  // namespace gimbal
