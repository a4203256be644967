#include "disk/sync_answers.h"

#include <algorithm>

#include "base/marks.h"
#include "tablet/disk_counts.h"

namespace gimbal {
namespace {

// While a disk hangs, later queries are dropped. Whoever asked will ask again.
constexpr size_t kPointsGatheredMax = 4 * kSlotCount;
// The same while a tablet's owner is silent.
constexpr size_t kEarlyPointsMax = 1024;
// The disk's thread cannot wake the shard. Polling adds this, or an eighth, to a sync's time.
constexpr Duration kPollIntervalMin = 200us;
constexpr int kPollShare = 8;

// Whether a load would give back the copy's writes up to there. A sealed copy's pending entries are
// in the stream too.
bool GoesAsFarAs(const SlotState& state, const Copy& copy, Version version) {
  if (copy.IsVoid()) return false;
  if (state.CommitOf(copy) >= version) return true;
  const bool is_sealed = state.replica == nullptr || &copy != state.copy.get();
  return is_sealed && !copy.frozen && copy.ReachAfterACrash() >= version;
}

}  // namespace

SyncAnswers::Progress SyncAnswers::ProgressOf(Slot slot, SyncedPoint& synced) const {
  const Version version = synced.point.version;
  const SlotState& state = slots_[slot];
  const Copy* best = nullptr;
  for (const Copy* copy = state.copy.get(); copy != nullptr; copy = copy->older.get()) {
    const bool has_a_base = copy->saved.base == Copy::Base::kSynced ||
                            Planted("disk.vouches_for_a_span_without_a_base");
    if (!has_a_base || copy->saved.since >= version || !GoesAsFarAs(state, *copy, version) ||
        !saver_.HasImageInThisRun(*copy)) {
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

SyncAnswers::Progress SyncAnswers::ProgressOfAll(SyncedPoint& synced) const {
  const SlotRange range = synced.point.slots;
  const SlotState& first = slots_[range.first];
  // A connection's writes soon span a tablet's thousands of slots, which are usually all alike.
  if (range.Size() > 1 && first.replica != nullptr && first.replica->ref().slots.Contains(range) &&
      first.replica->HasStarted() && fills_.Find(first.replica->ref())->slots_incomplete == 0 &&
      saver_.IsExact()) {
    return first.replica->commit() >= synced.point.version ? Progress::kInStream
                                                           : Progress::kNotInStream;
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
    if (progress == Progress::kNotInStream) {
      AwaitCommit(from, point);
      continue;
    }
    synced.recovered = point.slots.Size() == 1 ? slots_[point.slots.first].recovered
                                               : LastRecoveryIn(point.slots, context_.map);
    (progress == Progress::kSynced ? now : later).points.push_back(synced);
  }
  if (!now.points.empty()) context_.outbox.Send(from, std::move(now));
  if (later.points.empty() || points_gathered_ > kPointsGatheredMax) return;
  points_gathered_ += later.points.size();
  gathered_.emplace_back(from, std::move(later));
}

void SyncAnswers::SyncAndReport() {
  gathered_.emplace_back(NodeId::Coordinator(0), SyncReply{});
  next_poll_ = std::min(next_poll_, context_.clock.Now());
}

// A backup hears of a commit only with the next entry, unless it asks its owner.
void SyncAnswers::AwaitCommit(NodeId from, const LogPoint& point) {
  const SlotState& state = slots_[point.slots.first];
  if (Planted("waitaof.takes_an_entry_for_a_commit_point") && state.copy != nullptr) {
    for (Copy* copy = state.copy.get(); copy != nullptr; copy = copy->older.get()) {
      state.TakeTo(*copy, ProvenCommit::OfLog(point.version), context_.events);
    }
  }
  Backup* backup = state.replica == nullptr ? nullptr : replicas_.FindBackup(state.replica->ref());
  if (backup == nullptr || point.version <= backup->commit() || point.version > backup->last()) {
    return;
  }
  backup->AskForCommit();
  replicas_.Touch(*backup);
  std::set<EarlyPoint>& points = early_[backup->ref()];
  if (points.size() < kEarlyPointsMax) points.insert({point.version, point.slots, from});
}

void SyncAnswers::AnswerEarlyPoints() {
  std::map<NodeId, SyncQuery> queries;
  for (auto at = early_.begin(); at != early_.end();) {
    const Replica* replica = replicas_.Find(at->first);
    std::set<EarlyPoint>& points = at->second;
    while (!points.empty() &&
           (replica == nullptr || points.begin()->version <= replica->commit())) {
      const EarlyPoint point = points.extract(points.begin()).value();
      queries[point.from].points.push_back({point.slots, point.version});
    }
    at = points.empty() ? early_.erase(at) : std::next(at);
  }
  for (const auto& [from, query] : queries) OnQuery(from, query);
}

void SyncAnswers::Advance(Instant now) {
  if (!early_.empty()) AnswerEarlyPoints();
  if (syncing_.empty() && gathered_.empty()) return;
  if (stream_.done() >= syncing_through_ || Planted("disk.answers_before_it_has_synced")) {
    for (auto& [to, reply] : std::exchange(syncing_, {})) {
      to.IsCoordinator() ? context_.events.OnNews() : context_.outbox.Send(to, std::move(reply));
    }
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
