#include "disk/sync_answers.h"

#include <algorithm>

#include "base/marks.h"
#include "tablet/disk_counts.h"

namespace gimbal {
namespace {

// While a disk hangs, later queries are dropped. Whoever asked will ask again.
constexpr size_t kPointsGatheredMax = 4 * kSlotCount;
// The disk's thread cannot wake the shard. Polling adds this, or an eighth, to a sync's time.
constexpr Duration kPollIntervalMin = 200us;
constexpr int kPollShare = 8;

}  // namespace

// A query's versions have committed, which may be news here.
SyncAnswers::Progress SyncAnswers::ProgressOf(Slot slot, SyncedPoint& synced) {
  const Version version = synced.point.version;
  const SlotState& state = slots_[slot];
  const Copy* best = nullptr;
  for (Copy* copy = state.copy.get(); copy != nullptr; copy = copy->older.get()) {
    const bool has_a_base = copy->saved.base == Copy::Base::kSynced ||
                            Planted("disk.vouches_for_a_span_without_a_base");
    if (!has_a_base || copy->saved.since >= version ||
        !state.Reaches(*copy, version, context_.events) || !saver_.HasImageInThisRun(*copy)) {
      continue;
    }
    if (best == nullptr || copy->saved.since < best->saved.since) best = copy;
  }
  if (best == nullptr) return Progress::kNotInStream;
  synced.since = std::max(synced.since, best->saved.since);
  const bool is_synced =
      version <= best->last_write && best->saved.last_write_ends_at <= stream_.done();
  return is_synced ? Progress::kSynced : Progress::kInStream;
}

SyncAnswers::Progress SyncAnswers::ProgressOfAll(SyncedPoint& synced) {
  const SlotRange range = synced.point.slots;
  const SlotState& first = slots_[range.first];
  // A connection's writes soon span a tablet's thousands of slots, which are usually all alike.
  if (range.Size() > 1 && first.replica != nullptr && first.replica->ref().slots.Contains(range) &&
      fills_.Find(first.replica->ref())->slots_incomplete == 0 && saver_.IsExact()) {
    if (first.Reaches(*first.copy, synced.point.version, context_.events) &&
        first.replica->commit() >= synced.point.version) {
      return Progress::kInStream;
    }
  }
  Progress least = Progress::kSynced;
  for (const Slot slot : range.Each()) {
    least = std::min(least, ProgressOf(slot, synced));
    if (least == Progress::kNotInStream) break;
  }
  return least;
}

void SyncAnswers::OnQuery(NodeId from, const SyncQuery& query) {
  SyncReply now;
  SyncReply later;
  for (const LogPoint& point : query.points) {
    SyncedPoint synced{.point = point};
    const Progress progress = ProgressOfAll(synced);
    if (progress == Progress::kNotInStream) continue;
    synced.recovered = point.slots.Size() == 1 ? slots_[point.slots.first].recovered
                                               : LastRecoveryIn(point.slots, context_.map);
    (progress == Progress::kSynced ? now : later).points.push_back(synced);
  }
  if (!now.points.empty()) context_.outbox.Send(from, std::move(now));
  if (later.points.empty() || points_gathered_ > kPointsGatheredMax) return;
  points_gathered_ += later.points.size();
  gathered_.emplace_back(from, std::move(later));
}

void SyncAnswers::Advance(Instant now) {
  if (syncing_.empty() && gathered_.empty()) return;
  if (stream_.done() >= syncing_through_ || Planted("disk.answers_before_it_has_synced")) {
    for (auto& [to, reply] : std::exchange(syncing_, {}))
      context_.outbox.Send(to, std::move(reply));
  }
  if (syncing_.empty() && !gathered_.empty()) {
    syncing_ = std::exchange(gathered_, {});
    points_gathered_ = 0;
    stream_.SyncNow();
    syncing_through_ = stream_.position();
    syncing_since_ = now;
    next_poll_ = now;
  }
  if (syncing_.empty()) {
    next_poll_ = Instant::max();
  } else if (now >= next_poll_) {
    next_poll_ = now + std::max(kPollIntervalMin, (now - syncing_since_) / kPollShare);
  }
}

void SyncAnswers::OnBlocksLost() {
  if (Planted("disk.answers_for_lost_blocks")) return;
  gathered_.clear();
  points_gathered_ = 0;
  syncing_.clear();
  next_poll_ = Instant::max();
}

}  // namespace gimbal
