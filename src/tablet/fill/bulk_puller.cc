#include "tablet/fill/bulk_puller.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"

namespace gimbal {
namespace {

constexpr size_t kPullsInFlightMax = 4;
constexpr uint32_t kChunksPerPull = 4;
// Bounds the work of one chunk when slots are nearly empty.
constexpr size_t kSlotsPerPullMax = 128;
constexpr Duration kPatienceMax = 5s;
constexpr Duration kStuckRetryInterval = 250ms;

}  // namespace

void BulkPuller::Advance() {
  wake_at_ = Instant::max();
  if (!fills_.AnyIncomplete()) return;
  const Instant now = context_.clock.Now();
  while (pulls_.size() < kPullsInFlightMax && context_.pool.Room() > 0) {
    Fill* fill = NextFill(now);
    if (fill == nullptr) return;
    StartPull(*fill, *fills_.Lineage(*fill), now);
  }
}

// Repairs before moves; among them the fewest complete copies first, then in turn.
Fill* BulkPuller::NextFill(Instant now) {
  Fill* best = nullptr;
  std::tuple<bool, ptrdiff_t, Instant> best_rank;
  for (auto& [ref, fill] : fills_.all()) {
    const Tablet* tablet = fill.ready.empty() ? nullptr : fills_.Lineage(fill);
    if (tablet == nullptr) continue;
    if (const Instant allowed = fill.allowance.NextPullAt(tablet->rate_max, now); allowed > now) {
      wake_at_ = std::min(wake_at_, allowed);
      continue;
    }
    const std::tuple rank(tablet->move != MoveId{}, -std::ssize(tablet->filling), fill.pulled_at);
    if (best == nullptr || rank < best_rank) {
      best = &fill;
      best_rank = rank;
    }
  }
  return best;
}

void BulkPuller::StartPull(Fill& fill, const Tablet& lineage, Instant now) {
  const SlotTask& first = fill.ready.front();
  const auto donor = first.donor ? first.donor : donors_.Pick(lineage, first.refused);
  if (!donor) {
    SlotTask task = std::move(fill.ready.front());
    fill.ready.pop_front();
    GiveUp(fill, lineage, std::move(task));
    return;
  }

  Pull pull{.tablet = fill.tablet, .donor = *donor, .heard_at = now};
  pull.chunks = lineage.rate_max == 0 ? kChunksPerPull : 1;
  SlotPull message{.id = ++pulls_started_, .chunks = pull.chunks};
  while (!fill.ready.empty() && pull.tasks.size() < slots_per_pull_) {
    SlotTask& task = fill.ready.front();
    if (task.donor.value_or(*donor) != *donor || Includes(task.refused, *donor)) break;
    message.asks.push_back({task.slot, slots_[task.slot].copy->since, task.cursor});
    pull.tasks.push_back(std::move(task));
    fill.ready.pop_front();
  }
  fill.pulled_at = now;
  // As a full chunk, until the pull ends and what it brought is known.
  fill.allowance.Spend(chunk_bytes_);
  donors_.OnAsked(*donor);
  context_.outbox.Send(*donor, message);
  pulls_.emplace(message.id, std::move(pull));
}

void BulkPuller::GiveUp(Fill& fill, const Tablet& lineage, SlotTask task) {
  // Only the owner may skip a gap; the backups then take its word, and so end up the same.
  if (lineage.accept_loss && lineage.Owner() == context_.self) {
    Mark("fill.accepted_a_gap");
    fills_.Extend(fill, task.slot, task.best_offer);
    return;
  }
  Mark("fill.found_no_donor");
  if (Planted("fill.guesses_when_lost")) return fills_.Extend(fill, task.slot, Version{});
  if (!lineage.accept_loss) fills_.SetLost(fill, task.slot, true);
  fill.stuck.push_back({task.slot});
}

void BulkPuller::OnChunk(NodeId from, const SlotChunk& chunk) {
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
  pull.heard_at = context_.clock.Now();
  patience_ = kPatienceMin;
  ++pull.chunks_received;

  if (fill != nullptr) fill->allowance.Spend(bytes);
  if (sound && !pull.tasks.empty() && pull.chunks_received < pull.chunks) return;
  slots_per_pull_ = pull.tasks.empty()
                        ? std::min(slots_per_pull_ * 2, kSlotsPerPullMax)
                        : std::max<size_t>(slots_per_pull_ - pull.tasks.size() / 2, 1);
  End(found, true);
}

bool BulkPuller::Merge(Fill& fill, Pull& pull, const SlotPart& part) {
  SlotTask& task = pull.tasks.front();
  Copy& copy = *slots_[task.slot].copy;
  if (part.status == SlotPart::Status::kRefused) {
    SlotTask again{.slot = task.slot, .refused = std::move(task.refused)};
    again.refused.push_back(pull.donor);
    again.best_offer = std::max(task.best_offer, part.version);
    fill.ready.push_back(std::move(again));
    pull.tasks.pop_front();
    return true;
  }
  if (!task.donor) copy.records->Expect(part.record_count);
  if (!copy.records->MergeRun(part.records)) return false;
  if (part.status == SlotPart::Status::kEnd) {
    fills_.Extend(fill, task.slot,
                  Planted("fill.trusts_an_incomplete_donor") ? Version{} : part.version);
    pull.tasks.pop_front();
  } else {
    fills_.SetLost(fill, task.slot, false);
    task.donor = pull.donor;
    task.cursor = part.next;
  }
  return true;
}

BulkPuller::Pulls::iterator BulkPuller::End(Pulls::iterator at, bool answered) {
  Pull& pull = at->second;
  answered ? donors_.OnAnswered(pull.donor) : donors_.OnTimedOut(pull.donor);
  if (Fill* fill = fills_.Find(pull.tablet)) {
    fill->allowance.Refund(chunk_bytes_);
    for (SlotTask& task : std::views::reverse(pull.tasks)) {
      if (!answered) {
        task.donor.reset();
        task.cursor = {};
      }
      fill->ready.push_front(std::move(task));
    }
  }
  return pulls_.erase(at);
}

void BulkPuller::Tick(Instant now) {
  const Duration patience = patience_;
  for (auto at = pulls_.begin(); at != pulls_.end();) {
    if (now - at->second.heard_at < patience && context_.map.IsLive(at->second.donor.server)) {
      ++at;
      continue;
    }
    // The link may only be slow, and then asking again as soon would never get an answer.
    patience_ = std::min(patience * 2, kPatienceMax);
    at = End(at, false);
  }
  if (pulls_.empty() && !fills_.AnyIncomplete()) donors_.Forget();

  if (now - stuck_retried_at_ < kStuckRetryInterval) return;
  stuck_retried_at_ = now;
  for (auto& [ref, fill] : fills_.all()) {
    std::ranges::move(std::exchange(fill.stuck, {}), std::back_inserter(fill.ready));
  }
}

}  // namespace gimbal
