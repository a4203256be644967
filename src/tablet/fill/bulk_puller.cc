#include "tablet/fill/bulk_puller.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "base/marks.h"
#include "tablet/fill/turns.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// Only reached when slots are nearly empty, or a donor has stopped answering.
constexpr size_t kPullsInFlightMax = 16;
// A capped fill asks for this much of its rate at a time.
constexpr Duration kRateStep = 10ms;
// How soon to look again when the pool has not faulted enough memory in yet.
constexpr Duration kColdPoolWait = 200us;
// Bounds the work of one chunk when slots are nearly empty.
constexpr size_t kSlotsPerPullMax = 128;
// Bounds the search for slots that a donor has not refused.
constexpr size_t kSlotsSkippedMax = 4 * kSlotsPerPullMax;
// Choosing looks at every fill, and there may be thousands. A more urgent fill that appears waits
// for at most this many pulls.
constexpr size_t kFillsChosenMax = 32;
// A member whose log stays behind, as when it has been replaced unawares, must not ask in a loop.
constexpr uint32_t kTimesBehindMax = 16;
constexpr Duration kRestWhenBehind = 20ms;
constexpr Duration kStuckRetryInterval = 250ms;
// A server is short of room when writes may take less than this share of its budget.
constexpr size_t kShortOfRoomShare = 8;
// One slot has many tombstones when they take this share of all that its fill still lacks.
constexpr size_t kManyInOneSlotShare = 16;

// A slot keeps the tombstone of every key that is deleted or expires until it is complete. So a cap
// gives way while those are filling the server, or a long move would get its writes refused.
// If they are in the slot that is being pulled, nothing may come back before the fill ends. Then it
// keeps as much room as it lacks, which lasts if tombstones come more slowly than records do.
uint64_t RateMaxOf(const Context& context, const SlotTable& slots, const Fill& fill,
                   const Tablet& lineage) {
  const size_t room = context.pool.Room();
  if (fill.has_many_tombstones && room < context.pool.Budget() / kShortOfRoomShare) return 0;
  const size_t lacking = fill.reservation->bytes();
  const SlotStore& next = *slots[fill.ready.front().slot].copy->records;
  if (room < lacking && next.TombstoneBytes() > lacking / kManyInOneSlotShare) return 0;
  return context.map.RateMaxOf(lineage);
}

}  // namespace

void BulkPuller::Advance() {
  if (wake_at_ == Instant::max()) return;
  const Instant now = context_.clock.Now();
  if (now < wake_at_) return;
  wake_at_ = Instant::max();
  if (!fills_.AnyIncomplete()) return;
  if (!pulls_.empty()) MaybeProbe(pulls_.begin()->second.donor, now);
  while (pulls_.size() < kPullsInFlightMax) {
    // A full server finishes one slot at a time, since only a complete slot gives memory back.
    const bool is_full = context_.pool.RoomForCopies() <= room_lacked_;
    if (is_full) fills_.NoteLackOfRoom(now);
    if (is_full && !pulls_.empty()) return;
    Fill* fill = NextFill(now);
    if (fill == nullptr) return;
    const Tablet& lineage = *fills_.Lineage(*fill);
    const SlotTask& first = fill->ready.front();
    const auto donor =
        first.donor ? first.donor : donors_.Pick(lineage, first.refused, first.passed_over);
    if (!donor) {
      SlotTask task = std::move(fill->ready.front());
      fill->ready.pop_front();
      GiveUp(*fill, lineage, std::move(task));
      continue;
    }
    const size_t bytes = BytesForNextPull(lineage, *donor, now);
    if (bytes == 0) return;
    if (!context_.store.Warm(BytesInFlight() + bytes, bytes_to_come_)) {
      wake_at_ = std::min(wake_at_, now + kColdPoolWait);
      return;
    }
    StartPull(*fill, *donor, std::min(bytes, fills_.RoomFor(*fill)), now);
    if (!is_full) next_fills_.pop_front();
  }
}

// None if it must wait.
size_t BulkPuller::BytesForNextPull(const Tablet& lineage, NodeId donor, Instant now) {
  const auto purpose = PurposeOf(context_.map, lineage);
  if (const Instant ready_at = flow_.ReadyAt(purpose, now); ready_at > now) {
    wake_at_ = std::min(wake_at_, ready_at);
    return 0;
  }
  MaybeProbe(donor, now);
  return flow_.NextPullBytes(purpose, BytesInFlight());
}

void BulkPuller::MaybeProbe(NodeId donor, Instant now) {
  if (flow_.TakeProbe(now, BytesInFlight())) {
    context_.outbox.Send(donor, Probe{now});
  }
  wake_at_ = std::min(wake_at_, flow_.NextProbeAt());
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
  const auto rate_max = static_cast<double>(RateMaxOf(context_, slots_, fill, *tablet));
  Instant allowed = rate_max == 0 ? now : fill.rate_cap.ReadyAt(rate_max, now);
  if (tablet->AwaitsAnAbsentee()) allowed = fill.began_at + kAbsenteeWait;
  allowed = std::max(allowed, fill.rests_until);
  if (allowed > now) wake_at_ = std::min(wake_at_, allowed);
  return allowed <= now;
}

// Repairs before moves; among them the fewest complete copies first, then in turn. But one that
// follows an unfinished decider is mostly refused, and must not hold up those that can go on.
void BulkPuller::ChooseNextFills(Instant now) {
  std::tuple<bool, bool, ptrdiff_t> best_rank;
  std::vector<const Fill*> best;
  for (auto& [ref, fill] : fills_.all()) {
    if (!MayPull(fill, now)) continue;
    const Tablet& tablet = *fills_.Lineage(fill);
    const bool follows = fills_.AwaitsTheDecider(tablet) && tablet.NeedsItsDecider();
    const std::tuple rank(!context_.map.IsRestoring(tablet), follows, -std::ssize(tablet.filling));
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
  const uint64_t rate_max = RateMaxOf(context_, slots_, fill, lineage);
  if (rate_max != 0) bytes = std::clamp<size_t>(rate_max / (1s / kRateStep), 1, bytes);
  Pull pull{.tablet = fill.tablet,
            .donor = donor,
            .bytes_due = static_cast<int64_t>(bytes),
            .heard_at = now};
  SlotPull message{.id = ++pulls_started_,
                   .bytes = static_cast<uint32_t>(bytes),
                   .first_epoch = lineage.FirstEpochToPull(context_.self)};
  // Slots that this donor has refused keep their places and do not end the pull. In a recovery they
  // lie all over the queue, and each would cost a round trip.
  std::vector<SlotTask> skipped;
  while (!fill.ready.empty() && pull.tasks.size() < slots_per_pull_ &&
         skipped.size() < kSlotsSkippedMax) {
    SlotTask& task = fill.ready.front();
    if (task.donor.value_or(donor) != donor) break;
    if (!pull.tasks.empty() && Includes(task.passed_over, donor)) break;
    if (Includes(task.refused, donor)) {
      skipped.push_back(std::move(task));
    } else {
      message.asks.push_back({task.slot, slots_[task.slot].copy->since, task.cursor,
                              fills_.KeptThrough(fill, task.slot)});
      pull.tasks.push_back(std::move(task));
    }
    fill.ready.pop_front();
  }
  for (SlotTask& task : std::views::reverse(skipped)) fill.ready.push_front(std::move(task));
  fill.pulled_at = now;
  // In advance, until the pull ends and what it brought is known.
  pull.is_capped = rate_max != 0;
  Spend(fill, pull, pull.bytes_due);
  donors_.OnAsked(donor);
  pulls_.emplace(message.id, std::move(pull));
  message.oldest_awaited =
      std::ranges::find(pulls_, donor, [](const auto& entry) { return entry.second.donor; })->first;
  context_.outbox.Send(donor, message);
}

void BulkPuller::Spend(Fill& fill, const Pull& pull, int64_t bytes) {
  flow_.Spend(bytes);
  if (pull.is_capped) fill.rate_cap.Spend(static_cast<double>(bytes));
}

void BulkPuller::GiveUp(Fill& fill, const Tablet& lineage, SlotTask task) {
  // Only the decider may skip a gap. The others copy what it has, and so end up the same.
  const bool decides = lineage.IsDecider(context_.self);
  if (decides && lineage.accept_loss) {
    Mark("fill.accepted_a_gap");
    const Copy& copy = *slots_[task.slot].copy;
    const Version next = task.refusals.WhereToGoOnFrom(lineage, copy.since);
    const bool may_tear = task.refusals.MayTear(lineage, copy, next);
    if ((may_tear && copy.records->IndexSize() > 0) || task.refusals.PassesOverAChoice()) {
      fills_.NoteTorn(task.slot);
    } else if (may_tear || task.refusals.IsUnchosen(lineage, copy)) {
      fills_.NoteUnrecordedChoice(lineage, task.slot);
    }
    fills_.Extend(fill, task.slot, next);
    // A slot serves, by priority pulls, as soon as its gap is skipped; so do that for all first.
    // One that is being folded into an older copy is not in the queue.
    if (!slots_[task.slot].copy->IsComplete() && !fill.ready.empty()) {
      fill.ready.push_back(std::move(fill.ready.front()));
      fill.ready.pop_front();
    }
    return;
  }
  Mark("fill.found_no_donor");
  if (Planted("fill.guesses_when_lost")) return fills_.Extend(fill, task.slot, Version{});
  if (!fills_.AwaitsTheDecider(lineage)) fills_.SetLost(fill, task.slot, true);
  fill.stuck.push_back({task.slot});
}

void BulkPuller::OnChunk(NodeId from, const SlotChunk& chunk) {
  const Instant now = context_.clock.Now();
  PullPatience& patience = patience_[from];
  patience.OnChunk(now);
  const auto found = pulls_.find(chunk.id);
  if (found == pulls_.end() || found->second.donor != from) return;
  Pull& pull = found->second;
  Fill* fill = fills_.Find(pull.tablet);
  bool sound = fill != nullptr && chunk.index == pull.chunks_received;
  // Every copy that a recovery makes of a torn slot keeps its name, since any may be the last.
  const Tablet* lineage = sound && !chunk.torn.empty() ? fills_.Lineage(*fill) : nullptr;
  if (lineage != nullptr && lineage->recovery && !Planted("loss.only_the_decider_names")) {
    for (const Slot slot : chunk.torn) {
      if (fill->tablet.slots.Contains(slot)) fills_.NoteTorn(slot);
    }
  }
  size_t bytes = 0;
  for (const SlotPart& part : chunk.parts) {
    sound = sound && !pull.tasks.empty() && Merge(*fill, pull, part, chunk.spans);
    bytes += part.records.size();
  }
  pull.bytes_due -= static_cast<int64_t>(bytes);
  const Duration wait = now - std::exchange(pull.heard_at, now);
  patience.OnWaited(wait, pull.chunks_received == 0);
  if (pull.chunks_received == 0) flow_.OnPullWaited(wait, now);
  ++pull.chunks_received;
  flow_.NoteReceived(bytes);

  if (sound && !chunk.last) return;
  excess_bytes_ = std::max<int64_t>(-pull.bytes_due, 0);
  slots_per_pull_ = pull.tasks.empty() ? std::min(slots_per_pull_ * 2, kSlotsPerPullMax)
                                       : (slots_per_pull_ + 1) / 2;
  End(found, true);
}

// Returns false if the slot has been put aside, to be pulled later.
bool BulkPuller::MakeRoomBesideLoadedCopies(Fill& fill, Pull& pull, const SlotPart& part) {
  if (slots_.FitsBesideLoadedCopies(part.slot)) return true;
  const Tablet* lineage = fills_.Lineage(fill);
  const bool recovers = lineage != nullptr && lineage->recovery;
  const bool decides = recovers && lineage->IsDecider(context_.self);
  const bool has_its_turn = !recovers || decides || Planted("disk.all_make_way_at_once") ||
                            IsFirstToFill(*lineage, context_.self);
  const bool donor_has_it_all = part.version == Version{} && pull.donor != context_.self;
  if ((donor_has_it_all && has_its_turn) || Planted("disk.makes_way_for_an_incomplete_copy")) {
    slots_.FreeLoadedCopiesThatAreBehind(part.slot);
    return true;
  }
  // The decider may also still need this shard's copy, so the others wait for it to finish.
  if (!recovers || decides || part.status == SlotPart::Status::kEnd) {
    return true;
  }
  fill.stuck.push_back({part.slot});
  pull.tasks.pop_front();
  return false;
}

bool BulkPuller::Merge(Fill& fill, Pull& pull, const SlotPart& part,
                       std::span<const CopySpan> spans) {
  SlotTask& task = pull.tasks.front();
  if ((part.slot != task.slot || part.from != task.cursor) && !Planted("fill.mixes_two_sweeps")) {
    Mark("fill.chunk_of_another_sweep");
    return false;
  }
  Copy& copy = *slots_[task.slot].copy;
  if (part.status == SlotPart::Status::kRefused) {
    SlotTask again{.slot = task.slot,
                   .refused = std::move(task.refused),
                   .passed_over = std::move(task.passed_over),
                   .refusals = std::move(task.refusals)};
    again.refused.push_back(pull.donor);
    again.refusals.Add(part, spans);
    fill.ready.push_back(std::move(again));
    pull.tasks.pop_front();
    return true;
  }
  if (copy.older != nullptr && !MakeRoomBesideLoadedCopies(fill, pull, part)) return false;
  if (copy.older != nullptr && !AdmitBesideOldCopy(pull, part)) {
    PutOff(fill, pull, part);
    return false;
  }
  if (!fills_.TakeRoom(fill, part.records.size())) {
    room_lacked_ = part.records.size();
    return false;
  }
  const size_t needed_before = copy.records->NeededBytes();
  copy.records->Expect(part.record_count);
  if (part.surveyed != nullptr) {
    copy.records->MergeBulk(*part.surveyed);
  } else if (!copy.records->MergeBulk(part.records)) {
    return false;
  }
  fill.NoteStored(*copy.records, needed_before);
  const bool ended = part.status == SlotPart::Status::kEnd;
  if (ended && HasCaughtUp(task.slot, part.commit)) {
    sizes_.erase(task.slot);
    fills_.Extend(fill, task.slot,
                  Planted("fill.trusts_an_incomplete_donor") ? Version{} : part.version);
    pull.tasks.pop_front();
  } else {
    fills_.SetLost(fill, task.slot, false);
    task.donor = pull.donor;
    task.cursor = part.next;
    if (ended) {
      if (++task.times_behind > kTimesBehindMax) {
        fill.rests_until = context_.clock.Now() + kRestWhenBehind;
      }
      fill.ready.push_back(std::move(task));
      pull.tasks.pop_front();
    }
  }
  return true;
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
        task.cursor = {};
      }
      fill->ready.push_front(std::move(task));
    }
  }
  return pulls_.erase(at);
}

void BulkPuller::OnEcho(NodeId from, const Echo& echo) {
  echo_came_at_ = context_.clock.Now();
  patience_[from].OnEcho(echo_came_at_);
  if (echo.throttled) flow_.NoteThrottledPeer(echo_came_at_);
  flow_.OnEcho(echo.probe_sent_at, echo.overloaded, echo_came_at_);
  Wake();
}

void BulkPuller::Tick(Instant now) {
  Wake();
  // It grows only afterwards, or pulls that were sent together would each double it in turn.
  std::map<NodeId, Duration> too_short;
  for (auto at = pulls_.begin(); at != pulls_.end();) {
    const Pull& pull = at->second;
    const Duration patience = patience_[pull.donor].value();
    const Duration waited = now - pull.heard_at;
    if (waited < patience && context_.map.IsLive(pull.donor.server)) {
      ++at;
      continue;
    }
    // If probes get through, the link may only be slow, and then asking again as soon would never
    // get an answer. If not it is cut, and a longer wait would only outlast the cut.
    if (echo_came_at_ > pull.heard_at || Planted("fill.grows_patient_in_a_cut")) {
      too_short[pull.donor] = patience;
      flow_.OnPullWaited(waited, now);
    }
    at = End(at, false);
  }
  for (const auto& [donor, patience] : too_short) patience_[donor].OnTooShort(patience);
  if (pulls_.empty() && !fills_.AnyIncomplete()) {
    donors_.Forget();
    patience_.clear();
    sizes_.clear();
    excess_bytes_ = 0;
    admitted_at_ = now;
    flow_.ForgetLinks();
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
