#include "tablet/disk_counts.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"

namespace gimbal {
namespace {

// A query is repeated after half the time for which its point has been wanted, within these.
constexpr Duration kSyncQueryIntervalMin = 20ms;
constexpr Duration kSyncQueryIntervalMax = 200ms;
// A point is kept for one or two of these after its last query was due.
constexpr Duration kPointsKeptFor = 250ms;
// Several times what a shard can be asked about in that time. It bounds them to about 50 MB.
constexpr size_t kPointsMax = size_t{1} << 18;

}  // namespace

Epoch LastRecoveryIn(SlotRange slots, const ClusterMap& map) {
  Epoch last{};
  for (const Tablet& tablet : map.Overlapping(slots)) {
    for (const Void& given_up : tablet.voids) {
      if (given_up.slots.Overlaps(slots)) last = std::max(last, given_up.epoch);
    }
  }
  return last;
}

std::optional<size_t> DiskCounts::Count(const WrittenSlots::Range& writes) {
  size_t least = DisksWanted::kAll;
  for (const Tablet& tablet : context_.map.Overlapping(writes.slots)) {
    const std::optional<size_t> disks = CountIn(tablet, writes);
    if (!disks) return std::nullopt;
    least = std::min(least, *disks);
  }
  return least;
}

std::optional<size_t> DiskCounts::CountIn(const Tablet& tablet, const WrittenSlots::Range& writes) {
  const LogPoint point{tablet.slots.Intersect(writes.slots), writes.last};
  const auto was_recovered = [&](Epoch recovered) {
    return recovered > writes.epoch && !Planted("waitaof.counts_what_a_recovery_lost");
  };
  if (was_recovered(LastRecoveryIn(point.slots, context_.map))) return std::nullopt;
  if (points_.size() >= kPointsMax && !IsKnown(point)) return 0;
  const Instant now = context_.clock.Now();
  Progress& progress =
      points_.try_emplace(point, Progress{.first_wanted_at = now, .next_query_at = now})
          .first->second;
  if (was_recovered(progress.recovered)) return std::nullopt;

  const bool asks = now >= progress.next_query_at;
  if (asks) {
    progress.next_query_at = now + std::clamp((now - progress.first_wanted_at) / 2,
                                              kSyncQueryIntervalMin, kSyncQueryIntervalMax);
  }
  // A former member that the map has let go no longer counts, since it frees its copy.
  Nodes nodes = tablet.members;
  for (const NodeId donor : tablet.donors) {
    if (std::ranges::count(nodes, donor.server, &NodeId::server) == 0) nodes.push_back(donor);
  }
  size_t disks = 0;
  bool has_a_chain = false;
  for (const NodeId node : nodes) {
    const auto* holder = std::ranges::find(progress.holders, node, &Holder::node);
    const bool has_answered = holder != progress.holders.end();
    has_a_chain |= has_answered;
    if (!context_.map.IsLive(node.server)) continue;
    if (has_answered && (holder->since <= writes.after || Planted("waitaof.counts_later_spans"))) {
      ++disks;
    } else if (asks) {
      queries_[node].points.push_back(point);
    }
  }
  // One that has only the later writes knows that some other disk has the earlier ones.
  return std::clamp<size_t>(disks, has_a_chain ? 1 : 0, DisksWanted::kAll);
}

DiskCounts::Waiting DiskCounts::Wait(Waiter waiter) {
  wake_at_ = std::min(wake_at_, waiter.at);
  return waiters_.insert(waiters_.end(), std::move(waiter));
}

void DiskCounts::OnReply(NodeId from, const SyncReply& reply) {
  for (const SyncedPoint& synced : reply.points) {
    const auto found = points_.find(synced.point);
    if (found == points_.end()) continue;
    Progress& progress = found->second;
    progress.recovered = std::max(progress.recovered, synced.recovered);
    auto* holder = std::ranges::find(progress.holders, from, &Holder::node);
    if (holder == progress.holders.end())
      holder = &progress.holders.emplace_back(Holder{from, synced.since});
    holder->since = std::min(holder->since, synced.since);
    has_news_ = true;
  }
}

void DiskCounts::Advance(Instant now) {
  if (!points_.empty() && now >= forget_at_) {
    forget_at_ = now + kPointsKeptFor;
    std::erase_if(points_, [&](const auto& entry) {
      return now - entry.second.next_query_at > kPointsKeptFor;
    });
  }
  if (!has_news_ && now < wake_at_) return;
  wake_at_ = Instant::max();
  for (const Waiter& waiter : waiters_) {
    if (has_news_ || now >= waiter.at) {
      waiter.wake();
    } else {
      wake_at_ = std::min(wake_at_, waiter.at);
    }
  }
  has_news_ = false;
}

void DiskCounts::Flush() {
  if (queries_.empty()) return;
  for (auto& [to, query] : std::exchange(queries_, {})) context_.outbox.Send(to, std::move(query));
}

}  // namespace gimbal
