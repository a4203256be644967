#include "coordinator/watch/reports.h"

#include <algorithm>
#include <utility>

namespace gimbal::coordination {
namespace {

constexpr Duration kNoDataIsRememberedFor = 1min;
// Bounds the memory that one report can claim.
constexpr size_t kShardsMax = 1024;
// It covers a stall of the process, and the time from its last notice until it has joined.
constexpr Duration kLoaderIsAwaitedFor = 3s;
// A server keeps falling silent if it has done so twice in this time.
constexpr Duration kSilencesCountFor = 30s;

Duration Bounded(Duration claimed) { return std::clamp(claimed, Duration{}, kReportsKeptFor); }

}  // namespace

bool Reports::Take(NodeId from, const Report& report) {
  if (from.server != report.server.id || report.server.shards > kShardsMax) return false;
  Server& server = servers_[from.server];
  if (server.shards.empty()) {
    by_name_.erase({server.info.name, from.server});
    by_name_.emplace(report.server.name, from.server);
    server.info = report.server;
    server.is_stray = strays_.contains(from.server);
    server.shards.resize(report.server.shards);
  }
  if (from.shard >= server.shards.size()) return false;
  Shard& shard = server.shards[from.shard];
  if (shard.any && report.sequence <= shard.report.sequence) return false;

  const Instant now = clock_.Now();
  if (!shard.any || now - shard.heard_at >= kUnheard) {
    // Its shards come back from one silence one by one.
    if (shard.any && shard.heard_at >= server.back_at[0]) server.back_at = {now, server.back_at[0]};
    server.steady_since = now;
  }
  if (shard.any) shard.held_up = now - shard.heard_at - Bounded(report.interval);
  Report before = std::exchange(shard.report, report);
  std::ranges::sort(shard.report.replicas, {}, &ReplicaStatus::tablet);
  // If the report with the lists was lost, nothing is known of the copies until the next.
  const uint64_t lists_held = before.lists_as_of != 0 ? before.lists_as_of : before.sequence;
  if (report.lists_as_of != 0 && report.lists_as_of == lists_held) {
    shard.report.replicas = std::move(before.replicas);
    shard.report.copy_sizes = std::move(before.copy_sizes);
  }
  shard.heard_at = now;
  shard.any = true;
  shard.hung_up_at.reset();
  for (const Sweep sweep : kSweeps) {
    const std::optional<Duration> ago = report.swept_ago[sweep];
    if (ago && *ago < kSweepRestMax)
      swept_at_[sweep] = std::max(swept_at_[sweep], now - Bounded(*ago));
  }
  const bool is_scanned = report.swept_ago.scan.value_or(kScanPauseMax) < kScanPauseMax;
  if (is_scanned && std::exchange(scanned_until_, now + kUnheard) <= now) scanned_since_ = now;
  if (report.pulled_in_vain_for >= kPullsInVainMax) got_no_data_at_ = server.got_no_data_at = now;
  if (report.has_stopped && !server.stopped_at) server.stopped_at = now;
  server.memory_used = report.memory_used;
  server.memory_overhead = report.memory_overhead;
  server.memory_committed =
      report.memory_committed > 0 ? report.memory_committed : report.memory_used;
  if (report.map_version > server.map_version) {
    server.cluster = report.cluster;
    server.map_version = report.map_version;
  }
  return true;
}

void Reports::NoteHangUp(NodeId from) {
  const auto server = servers_.find(from.server);
  if (server == servers_.end() || from.shard >= server->second.shards.size()) return;
  server->second.shards[from.shard].hung_up_at = clock_.Now();
}

void Reports::NoteDeath(ServerId id) {
  if (const auto server = servers_.find(id); server != servers_.end())
    server->second.has_died = true;
}

std::map<std::string, ServerId> Reports::Loaders() const {
  std::map<std::string, ServerId> loaders;
  for (const auto& [name, notice] : load_notices_) {
    if (clock_.Now() - notice.second < kLoaderIsAwaitedFor) loaders.emplace(name, notice.first);
  }
  return loaders;
}

void Reports::NoteLoading(ServerId loader, std::string_view name) {
  std::erase_if(load_notices_, [&](const auto& entry) {
    return clock_.Now() - entry.second.second >= kLoaderIsAwaitedFor;
  });
  load_notices_[std::string(name)] = {loader, clock_.Now()};
  for (auto& [id, server] : servers_) {
    if (id == loader || server.info.name != name) continue;
    server.reloading_at = clock_.Now();
    if (!server.reloading_since) server.reloading_since = server.reloading_at;
  }
}

void Reports::ForgetTheLongGone() {
  std::erase_if(servers_, [&](const auto& entry) {
    return std::ranges::all_of(entry.second.shards, [&](const Shard& shard) {
      return clock_.Now() - shard.heard_at > kReportsKeptFor;
    });
  });
  if (by_name_.size() == servers_.size()) return;
  std::erase_if(by_name_, [&](const auto& entry) { return !servers_.contains(entry.second); });
}

void Reports::SetStrays(std::set<ServerId> strays) {
  if (strays == strays_) return;
  strays_ = std::move(strays);
  for (auto& [id, server] : servers_) server.is_stray = strays_.contains(id);
}

const Reports::Server* Reports::Find(ServerId id) const {
  ++look_ups_;
  const auto found = servers_.find(id);
  return found == servers_.end() ? nullptr : &found->second;
}

const Report* Reports::Latest(NodeId shard) const {
  const Server* server = Find(shard.server);
  if (server == nullptr || shard.shard >= server->shards.size()) return nullptr;
  const Shard& found = server->shards[shard.shard];
  return found.any ? &found.report : nullptr;
}

const ReplicaStatus* Reports::StatusOf(NodeId member, const Tablet& tablet) const {
  const Report* report = Latest(member);
  if (report == nullptr) return nullptr;
  const TabletRef ref{tablet.slots, tablet.epoch};
  const auto found = std::ranges::lower_bound(report->replicas, ref, {}, &ReplicaStatus::tablet);
  return found != report->replicas.end() && found->tablet == ref ? &*found : nullptr;
}

bool Reports::LacksMemory(NodeId member, const Tablet& tablet) const {
  const Report* report = Latest(member);
  return report != nullptr && std::ranges::any_of(report->copy_sizes, [&](const CopySize& size) {
           return size.lacks_memory && size.tablet == TabletRef{tablet.slots, tablet.epoch};
         });
}

bool Reports::GetsNoData(NodeId shard) const {
  const Report* report = LatelyGotNoData(shard.server) ? Latest(shard) : nullptr;
  return report != nullptr && report->pulled_in_vain_for >= kPullsInVainMax;
}

bool Reports::LatelyGotNoData(ServerId id) const {
  const Instant since = clock_.Now() - kNoDataIsRememberedFor;
  const Server* server = got_no_data_at_ > since ? Find(id) : nullptr;
  return server != nullptr && server->got_no_data_at > since;
}

Instant Reports::HeardAt(ServerId id) const {
  const Server* server = Find(id);
  if (server == nullptr) return Instant{};
  return std::ranges::min_element(server->shards, {}, &Shard::heard_at)->heard_at;
}

bool Reports::Hears(ServerId id) const {
  const Server* server = Find(id);
  return server != nullptr && Hears(*server);
}

bool Reports::Hears(const Server& server) const {
  const Instant now = clock_.Now();
  return !server.has_died && std::ranges::all_of(server.shards, [&](const Shard& shard) {
    return shard.any && now - shard.heard_at < kUnheard;
  });
}

// A running shard that has given up on a connection dials again for its next report.
bool Reports::HasHungUp(ServerId id, Duration for_at_least) const {
  if (HasDied(id)) return true;
  const Server* server = Find(id);
  return server != nullptr && std::ranges::all_of(server->shards, [&](const Shard& shard) {
           return shard.hung_up_at && clock_.Now() - *shard.hung_up_at >= for_at_least;
         });
}

size_t Reports::CountHeard() const {
  return std::ranges::count_if(servers_, [&](const auto& entry) { return Hears(entry.second); });
}

size_t Reports::CountReliablyHeard() const {
  const size_t heard = CountHeard();
  const Instant since = clock_.Now() - kSilencesCountFor;
  const size_t fitful = std::ranges::count_if(servers_, [&](const auto& entry) {
    return entry.second.back_at.back() > since && Hears(entry.second);
  });
  return 2 * fitful < heard ? heard - fitful : heard;
}

std::optional<Duration> Reports::ScannedFor() const {
  const Instant now = clock_.Now();
  return now < scanned_until_ ? std::optional(now - scanned_since_) : std::nullopt;
}

bool Reports::HasHeardRival(const ServerInfo& server) const {
  for (auto other = by_name_.lower_bound({server.name, ServerId{}});
       other != by_name_.end() && other->first == server.name; ++other) {
    const ServerId id = other->second;
    if (id != server.id && Hears(id) && !strays_.contains(id)) return true;
  }
  return false;
}

}  // namespace gimbal::coordination
