#include "coordinator/ledger/draft.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/marks.h"
#include "coordinator/ledger/log_members.h"

namespace gimbal::coordination {
namespace {

// A term skips this many and up to as many again, so that it is most unlikely to use a version that
// a forgotten term has used.
constexpr MapVersion kSkippedByATerm = MapVersion{1} << 24;
// More than 500 terms skip. A server that misses the recovery may have seen later maps than others.
constexpr MapVersion kSkippedByARebuild = MapVersion{1} << 34;

void Relist(const Tablet& tablet, bool is_listed, std::set<Slot>& firsts) {
  firsts.erase(firsts.lower_bound(tablet.slots.first), firsts.upper_bound(tablet.slots.last));
  if (is_listed) firsts.insert(tablet.slots.first);
}

}  // namespace

Draft::Draft(const Clock& clock, const ClusterMap& recorded, uint64_t random)
    : clock_(clock),
      map_(recorded),
      cluster_(recorded.version() == 0 ? random : recorded.cluster()),
      taken_version_(recorded.version()),
      next_version_(taken_version_ + 1) {
  if (recorded.version() > 0 && !Planted("coordinator.skips_no_versions")) {
    next_version_ += kSkippedByATerm + random % kSkippedByATerm;
  }
  if (std::vector<Tablet> apart = WithLogMembersApart(recorded); !apart.empty()) {
    Apply({.tablets = std::move(apart)}, map_.balancer_on());
    changes_ = {};
  }
  for (const Tablet& tablet : map_.tablets()) {
    proposed_at_[tablet.slots.first] = clock_.Now();
    if (!tablet.IsSettled()) unsettled_.insert(tablet.slots.first);
  }
  started_at_ = proposed_at_;
}

Duration Draft::Age(const Tablet& tablet) const {
  return clock_.Now() - proposed_at_.at(tablet.slots.first);
}

Duration Draft::TimeServed(const Tablet& tablet) const {
  return tablet.started ? clock_.Now() - started_at_.at(tablet.slots.first) : Duration{};
}

SomeTablets Draft::UnsettledOrShort() {
  if (!unsettled_or_short_) {
    unsettled_or_short_.emplace();
    for (const Tablet& tablet : map_.tablets()) {
      if (IsUnsettledOrShort(tablet)) unsettled_or_short_->insert(tablet.slots.first);
    }
  }
  return TabletsAt(*unsettled_or_short_);
}

bool Draft::IsUnsettledOrShort(const Tablet& tablet) const {
  return !tablet.IsSettled() || map_.CountCompleteCopies(tablet) < tablet.members.size();
}

SomeTablets Draft::TabletsAt(const std::set<Slot>& firsts) const {
  SomeTablets tablets;
  tablets.reserve(firsts.size());
  for (const Slot first : firsts) tablets.emplace_back(*map_.FindTablet(first));
  return tablets;
}

void Draft::PutServer(const ServerInfo& server) {
  if (map_.IsLive(server.id) == (server.state == ServerState::kDown)) unsettled_or_short_.reset();
  Apply({.servers = {server}}, map_.balancer_on());
}

void Draft::PutTablets(std::vector<Tablet> tablets) {
  for (const Tablet& tablet : tablets) {
    CHECK(tablet.Valid() && tablet.epoch <= kEpochMax);
    const Tablet* old = map_.FindTablet(tablet.slots.first);
    const bool is_new = old == nullptr || old->epoch != tablet.epoch;
    if (is_new) proposed_at_[tablet.slots.first] = clock_.Now();
    if (is_new || !old->started) started_at_[tablet.slots.first] = clock_.Now();
    Relist(tablet, !tablet.IsSettled(), unsettled_);
    if (unsettled_or_short_) Relist(tablet, IsUnsettledOrShort(tablet), *unsettled_or_short_);
  }
  Apply({.tablets = std::move(tablets)}, map_.balancer_on());
}

void Draft::ContinueCluster(uint64_t cluster, MapVersion seen) {
  CHECK(map_.tablets().empty());
  MapUpdate snapshot = map_.Snapshot();
  snapshot.former_cluster = std::exchange(cluster_, cluster);
  snapshot.cluster = cluster;
  snapshot.skipped.clear();
  ++snapshot.to;
  CHECK(map_.Apply(snapshot));
  changes_.Add(snapshot);
  next_version_ = std::max(next_version_, seen) + kSkippedByARebuild;
  takes_a_snapshot_ = is_rebuilt_ = true;
}

void Draft::RecordAgain(const Notes& notes, const Notes& stale) {
  notes_.insert(notes.begin(), notes.end());
  for (const auto& [name, value] : stale) notes_.try_emplace(name, "");
  changes_.Add(map_.Snapshot());
  takes_a_snapshot_ = true;
}

void Draft::Apply(MapUpdate update, bool balancer_on) {
  update.cluster = cluster_;
  update.from = map_.version();
  update.to = update.from + 1;
  update.balancer_on = balancer_on;
  CHECK(map_.Apply(update));
  changes_.Add(update);
}

Batch Draft::TakeBatch() {
  Batch batch;
  if (!changes_.empty()) {
    batch.update = std::exchange(changes_, {}).ToUpdate(map_, taken_version_, next_version_);
    if (std::exchange(takes_a_snapshot_, false)) {
      batch.update = map_.Snapshot();
      batch.update->to = next_version_;
    }
    std::ranges::for_each(batch.update->tablets, MergeLogMembers);
    // The versions that a rebuild passes over are those of the disks.
    if (next_version_ > taken_version_ + 1 && !std::exchange(is_rebuilt_, false)) {
      batch.update->skipped.push_back({taken_version_, next_version_});
    }
    taken_version_ = next_version_++;
  }
  // The notes that do not fit go with the next batch. Deletions go last, or the store might be left
  // without the newest move, whose id the next one counts on from.
  size_t bytes = 0;
  const auto take = [&](bool deletions) {
    for (auto next = notes_.begin(); next != notes_.end();) {
      const auto note = next++;
      if (note->second.empty() != deletions) continue;
      bytes += note->second.size();
      const bool is_full = batch.notes.size() == Batch::kNotesMax || bytes > Batch::kNoteBytesMax;
      if (is_full && !batch.notes.empty()) return false;
      batch.notes.insert(notes_.extract(note));
    }
    return true;
  };
  if (take(/*deletions=*/false) && take(/*deletions=*/true)) {
    batch.waiters = std::exchange(waiters_, {});
  }
  return batch;
}

}  // namespace gimbal::coordination
