#include "shard/reporter.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "wire/codec.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

constexpr size_t kStripes = 32;
constexpr size_t kSlotsPerStripe = kSlotCount / kStripes;

constexpr Duration kLatencyInterval = 250ms;
// A move's last figure is the latency after it, and its command waits for that.
constexpr Duration kAfterAMove = 200ms;

// News often comes in bursts, such as the tablets of one failover starting.
constexpr Duration kNewsSpacing = 2ms;
// A report looks at every replica, so a shard with thousands spaces its news further apart.
constexpr Duration kNewsSpacingPerReplica = 10us;
// While thousands of tablets fail over, their lists take half a megabyte. In every report to every
// coordinator, that would be more than a slow link carries. So a server sends each coordinator
// about a byte of them in this time, unless they are short.
constexpr Duration kTimePerListByte = 1us;
constexpr size_t kShortListBytesMax = size_t{20} * 1024;
constexpr Duration kListIntervalMax = 600ms;
// A move is not done until the freeing has ended.
constexpr Duration kFreeingCheckInterval = 5ms;

// A shard is overloaded if it both ran and had a backlog for this share of the time. One whose CPU
// is taken away has only the backlog.
constexpr double kOverloadedShare = 0.25;

Version LastWriteOf(const Copy& copy) {
  return Planted("loss.notes_no_write") ? Version{1} : std::max(copy.last_write, Version{1});
}

bool HasServedAsOwner(const Tablet& tablet, const Copy& copy, NodeId self) {
  return EpochOf(copy.through) == copy.installed &&
         std::ranges::any_of(tablet.history, [&](const Membership& earlier) {
           return earlier.epoch == copy.installed && earlier.slots.Contains(copy.slot) &&
                  earlier.members.front() == self;
         });
}

// Joins it to the last one if it can.
void AddPoint(const CommitPoint& next, std::vector<CommitPoint>& points) {
  if (points.empty() || points.back().commit != next.commit ||
      points.back().slots.last + 1 != next.slots.first) {
    return points.push_back(next);
  }
  points.back().slots.last = next.slots.last;
  points.back().last_write = std::max(points.back().last_write, next.last_write);
}

}  // namespace

Reporter::Reporter(Context& context, Tablets& tablets, const Meters& meters,
                   const Scheduler& scheduler, HotKeys& hot_keys, DelayNotes& delay_notes,
                   ShardDisk* disk, Inheritance& inheritance, const ServerInfo& server,
                   uint16_t coordinators, KernelCounts* kernel)
    : context_(context),
      tablets_(tablets),
      meters_(meters),
      scheduler_(scheduler),
      hot_keys_(hot_keys),
      delay_notes_(delay_notes),
      disk_(disk),
      inheritance_(inheritance),
      server_(server),
      coordinators_(coordinators),
      kernel_(kernel),
      reported_at_(context.clock.Now() - kReportInterval),
      stripe_counted_since_(kStripes, context.clock.Now()),
      next_load_at_(context.clock.Now()),
      latency_reported_at_(context.clock.Now()),
      links_reported_at_(context.clock.Now()) {}

void Reporter::OnSweep(Sweep sweep) {
  const Instant now = context_.clock.Now();
  has_news_ |= std::exchange(swept_at_[sweep], now) <= now - kScanPauseMax;
}

void Reporter::OnMapChanged(std::span<const Tablet> changed) {
  const auto moves_here = [&](const Tablet& tablet) {
    return tablet.IsMoving() && Includes(tablet.members, context_.self);
  };
  if (std::ranges::any_of(changed, moves_here)) moving_until_ = context_.clock.Now() + kAfterAMove;
}

Instant Reporter::NextLatencyAt() const {
  return latency_reported_at_ +
         (latency_reported_at_ < moving_until_ ? kMoveReportInterval : kLatencyInterval);
}

Instant Reporter::NextReportAt() const {
  if (!has_news_) return reported_at_ + kReportInterval;
  const Duration spacing = kNewsSpacingPerReplica * std::ssize(tablets_.replicas().All());
  return reported_at_ + std::clamp(spacing, kNewsSpacing, kReportInterval);
}

Instant Reporter::NextDeadline() const {
  return std::min({NextReportAt(), next_load_at_, NextLatencyAt(),
                   said_freeing_ ? next_freeing_check_ : Instant::max()});
}

void Reporter::Advance(Instant now) {
  if (said_freeing_ && now >= next_freeing_check_) {
    next_freeing_check_ = now + kFreeingCheckInterval;
    has_news_ |= !IsFreeing();
  }
  if (now >= NextReportAt()) SendReport(now);
  if (now >= links_reported_at_ + kLinkReportInterval) SendLinks(now);
  if (now >= next_load_at_) SendLoad(now);
  if (now >= NextLatencyAt()) SendLatency(now);
}

bool Reporter::IsFreeing() const {
  return tablets_.slots().HasFreeingWork() || context_.store.DiscardedBytesLeft() > 0;
}

void Reporter::AddLists(Report& report) const {
  report.lists_as_of = 0;
  report.replicas = tablets_.UnsettledReplicas();
  report.copy_sizes = tablets_.CopySizes();
  if (disk_ == nullptr) return;
  for (ReplicaStatus& replica : report.replicas) {
    replica.on_disk = disk_->StateOf(replica.tablet.slots);
  }
}

void Reporter::SendReport(Instant now) {
  has_news_ = false;
  said_freeing_ = IsFreeing();
  next_freeing_check_ = now + kFreeingCheckInterval;
  Report report{.sequence = ++sequence_,
                .server = server_,
                .cluster = context_.map.cluster(),
                .map_version = context_.map.version(),
                .silent = tablets_.peers().SilentServers(),
                .memory_used = context_.pool.Used(),
                .records = context_.store.RecordCount(),
                .freeing = said_freeing_,
                .leaving = leaving_,
                .interval = now - std::exchange(reported_at_, now),
                .memory_committed = context_.pool.Committed(),
                .memory_overhead = context_.pool.Overhead(),
                .ahead_of_its_map = tablets_.IsAheadOfItsMap(),
                .lists_as_of = lists_as_of_,
                .apart = tablets_.peers().PeersApart()};
  report.restarting = restarting_;
  report.has_stopped = has_stopped_;
  report.pulled_in_vain_for = tablets_.PulledInVainFor();
  report.clock_ahead = context_.time.OwnError();
  if (kernel_ != nullptr) {
    report.coordinators_reached = kernel_->CountCoordinators();
    report.carries_a_handover = kernel_->LogMovedAt() > now - 1s;
  }
  for (const Sweep sweep : kSweeps) {
    if (swept_at_[sweep] != Instant::min()) report.swept_ago[sweep] = now - swept_at_[sweep];
  }
  report.keeps_memory = keeps_memory_;
  report.disk = disk_ != nullptr ? disk_->Status() : inheritance_.Status();
  if (now >= next_lists_at_) {
    AddLists(report);
    lists_as_of_ = sequence_;
    const size_t bytes =
        (EncodedBytes(report.replicas) + EncodedBytes(report.copy_sizes)) * server_.shards;
    if (bytes > kShortListBytesMax) {
      next_lists_at_ = now + std::min<Duration>(kTimePerListByte * bytes, kListIntervalMax);
    }
  }
  Broadcast(std::move(report));
}

// An owner may be cut off, so its backups speak too. One that has lost its owner cannot tell which
// of its pending entries were acknowledged, but its disk gets them all.
void Reporter::AddCommits(const Replica& replica, SlotRange slots, LoadReport& load) const {
  // A backup has usually heard of the commits up to then.
  if (load.commits.empty()) load.commits_at = context_.clock.WallNow() - 2 * kSuspicion / 1ms;
  const Backup* backup = tablets_.replicas().FindBackup(replica.ref());
  if (backup != nullptr && tablets_.peers().IsSilent(replica.members().front())) {
    std::map<Slot, Version> log_ends;
    for (const Entry& entry : replica.log().entries()) {
      if (slots.Contains(entry.slot)) log_ends[entry.slot] = entry.version;
    }
    for (const auto& [slot, end] : log_ends) load.commits.push_back({{slot, slot}, end});
    load.log_ends.push_back({replica.ref().slots.Intersect(slots), replica.last()});
  } else if (backup != nullptr && !backup->KnowsCommitsAsOf(load.commits_at) &&
             !Planted("loss.notes_a_stale_commit")) {
    return;
  }
  if (!replica.HasStarted()) return;
  CommitPoint& point = load.commits.emplace_back();
  point = {replica.ref().slots.Intersect(slots), replica.commit()};
  for (const Slot slot : point.slots.Each()) {
    point.last_write = std::max(point.last_write, LastWriteOf(*tablets_.slots()[slot].copy));
  }
}

// A handover that cannot end leaves no member installed to speak for the log. The owner knows what
// it has acknowledged. For a backup that may be any entry, unless another member lacks it.
void Reporter::AddSealedLogs(SlotRange slots, LoadReport& load) const {
  for (const Tablet& tablet : context_.map.Overlapping(slots)) {
    if (tablet.started) continue;
    for (const Slot slot : tablet.slots.Intersect(slots).Each()) {
      const SlotState& state = tablets_.slots()[slot];
      if (state.replica != nullptr || state.copy == nullptr || state.copy->loaded) continue;
      const Copy& copy = *state.copy;
      const CommitPoint committed{{slot, slot}, copy.through, LastWriteOf(copy)};
      const Version end = copy.pending.empty() ? Version{} : copy.pending.back().version;
      const CommitPoint logged = end == Version{} ? committed : CommitPoint{{slot, slot}, end, end};
      AddPoint(HasServedAsOwner(tablet, copy, context_.self) ? committed : logged, load.commits);
      AddPoint(logged, load.log_ends);
    }
  }
}

void Reporter::SendLoad(Instant now) {
  const size_t stripe = std::exchange(next_stripe_, (next_stripe_ + 1) % kStripes);
  const SlotRange slots{static_cast<Slot>(stripe * kSlotsPerStripe),
                        static_cast<Slot>((stripe + 1) * kSlotsPerStripe - 1)};
  next_load_at_ = now + kLoadInterval / kStripes;

  LoadReport load{.period = now - std::exchange(stripe_counted_since_[stripe], now)};
  for (const Replica& replica : tablets_.replicas().Overlapping(slots)) {
    if (disk_ != nullptr) AddCommits(replica, slots, load);
    const SlotRange held = replica.ref().slots.Intersect(slots);
    if (!replica.IsOwner()) load.reads_at_backup.push_back({held.first});
    for (const Slot slot : held.Each()) {
      SlotState& state = tablets_.slots()[slot];
      const uint32_t free = state.shared.free_reads.exchange(0, std::memory_order_relaxed);
      const uint32_t reads = state.shared.owners_reads.exchange(0, std::memory_order_relaxed);
      const uint32_t writes = std::exchange(state.writes, 0);
      if (!replica.IsOwner()) {
        load.reads_at_backup.back().counts.push_back(free);
        continue;
      }
      const SlotStore& records = *state.copy->records;
      load.slots.push_back({slot, reads + free, writes,
                            static_cast<uint32_t>(records.RecordCount()), records.KeyValueBytes(),
                            records.MemoryBytes(), free});
    }
  }
  if (disk_ != nullptr) AddSealedLogs(slots, load);
  if (load.commits_at != 0) {
    // So far it is by this server's clock, which may be wrong.
    const std::optional<ClusterClock::Time> time = context_.time.Now();
    load.commits_at = time ? time->earliest - (context_.clock.WallNow() - load.commits_at) : 0;
  }
  if (!load.slots.empty() || !load.commits.empty() || !load.reads_at_backup.empty()) {
    Broadcast(std::move(load));
  }
}

void Reporter::SendLatency(Instant now) {
  const auto since_last = [&](LatencyCounts LatencyReport::*field, const LatencyCounts& total) {
    return total.Since(std::exchange(latency_reported_.*field, total));
  };
  const Duration period = now - std::exchange(latency_reported_at_, now);
  const Duration busy = scheduler_.busy_time() - busy_time_reported_;
  busy_time_reported_ += busy;
  LatencyReport report{.requests = since_last(&LatencyReport::requests, meters_.AllRequests()),
                       .period = period,
                       .load = std::clamp(Seconds(busy) / Seconds(period), 0.0, 1.0),
                       .replicated = since_last(&LatencyReport::replicated, meters_.replicated),
                       .held = since_last(&LatencyReport::held, meters_.held),
                       .hot_keys = hot_keys_.TakeBusiest(period)};
  for (Replica& replica : tablets_.replicas().All()) {
    TabletTraffic traffic = replica.TakeTraffic();
    if (traffic.reads == 0 && traffic.writes == 0 && traffic.misses == 0) continue;
    traffic.slots = replica.ref().slots;
    report.tablets.push_back(traffic);
    const Tablet* tablet = context_.map.FindTablet(traffic.slots.first);
    if (tablet != nullptr && tablet->IsMoving() && !tablet->IsQueued())
      moving_until_ = now + kAfterAMove;
  }
  delay_notes_.MoveInto(report);
  // Reads that other shards ran here are timed there, and counted here.
  if (report.requests.Count() > 0 || !report.tablets.empty() || report.given_up > 0 ||
      report.costliest) {
    Broadcast(std::move(report));
  }
}

void Reporter::SendLinks(Instant now) {
  const auto growth = [](auto total, auto& reported) {
    return total - std::exchange(reported, total);
  };
  const Duration period = now - std::exchange(links_reported_at_, now);
  Duration overloaded = growth(meters_.backlog_time, backlog_time_reported_);
  LinkCountsByServer counts;
  tablets_.peers().TakeLinkCounts(counts);
  uint64_t sent = 0;
  if (kernel_ != nullptr) {
    sent = growth(kernel_->BytesSent(), bytes_sent_reported_);
    overloaded = std::min(overloaded, growth(kernel_->CpuTime(), cpu_time_reported_));
    kernel_->TakeLinkCounts(counts);
  }
  LinkReport report{.overloaded = overloaded >= kOverloadedShare * period,
                    .sent_per_second = static_cast<uint64_t>(sent / Seconds(period))};
  report.link_is_full = kernel_ != nullptr && kernel_->IsLinkFull();
  if (kernel_ != nullptr && context_.self.shard == 0)
    report.percent_stolen = kernel_->PercentStolen();
  for (const auto& [peer, link] : counts) report.links.push_back({peer, link});
  if (!report.links.empty()) Broadcast(std::move(report));
}

void Reporter::Broadcast(const Message& message) {
  for (uint16_t i = 0; i < coordinators_; ++i) {
    context_.outbox.Send(NodeId::Coordinator(i), message);
  }
}

}  // namespace gimbal
