#include "coordinator/watch/amnesia.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/marks.h"

namespace gimbal::coordination {
namespace {

constexpr std::string_view kWayBack =
    "Nothing is changed meanwhile; see \"etcd has lost its data\" in docs/operations.md";

bool IsOfALaterMap(const Reports::Server& server, const ClusterMap& map) {
  return !IsForeign(server, map) && IsAheadOf(server, map);
}

}  // namespace

bool IsAheadOf(const Reports::Server& server, const ClusterMap& map) {
  return !map.DescendsFrom(server.map_version) ||
         std::ranges::any_of(server.shards, [&](const Reports::Shard& shard) {
           return shard.report.disk.cluster == map.cluster() && IsAheadOf(shard.report.disk, map);
         });
}

std::string FindAmnesia(const Reports& reports, const ClusterMap& map) {
  if (Planted("coordinator.trusts_a_rolled_back_store")) return "";
  for (const auto& [id, server] : reports.servers()) {
    if (IsForeign(server, map)) {
      // Once there are tablets it is only a stray, which must not stop their repair.
      if (!map.tablets().empty() || !reports.Hears(id)) continue;
      Mark("coordinator.store_emptied");
      return fmt::format(
          "{} belongs to a cluster that etcd does not know: etcd has been emptied, or is the wrong "
          "one. {}",
          server.info.name, kWayBack);
    }
    if (IsAheadOf(server, map) && !reports.HasHeardRival(server.info)) {
      Mark("coordinator.store_behind");
      return fmt::format(
          "{} has a newer map than this coordinator found in etcd, which may have been rolled "
          "back. {}",
          server.info.name, kWayBack);
    }
  }
  return "";
}

std::string FindAnotherSide(const Reports& reports, const ClusterMap& map) {
  std::set<std::string_view> unheard;
  std::string_view awaited;
  for (const auto& [id, server] : map.servers()) {
    if (reports.Hears(id) || reports.HasDied(id) || server.has_died ||
        server.state == ServerState::kStopping || reports.HasHeardRival(server)) {
      continue;
    }
    unheard.insert(server.name);
    if (map.IsLive(id)) awaited = server.name;
  }
  if (unheard.size() < kCopies || awaited.empty()) return "";
  return fmt::format(
      "etcd has been restored from a snapshot, and {} and {} other servers are not heard, which "
      "may "
      "be serving under the old etcd. {}",
      awaited, unheard.size() - 1, kWayBack);
}

bool HasOnlyNewProcesses(const Reports& reports, const ClusterMap& map) {
  const auto is_listed = [&](const auto& at) { return map.FindServer(at.first) != nullptr; };
  const auto may_join = [&](const auto& at) { return !IsForeign(at.second, map); };
  const auto is_trusted = [](const auto& at) { return !at.second.is_unproven; };
  return std::ranges::none_of(reports.servers(), is_listed) &&
         std::ranges::any_of(reports.servers(), may_join) &&
         std::ranges::any_of(map.servers(), is_trusted);
}

// No later epoch can have started without sealing a member of this map's.
bool IsBorneOut(const Reports& reports, const ClusterMap& map) {
  if (map.tablets().empty()) return false;
  const auto is_sealed = [](const Reports::Shard& shard) {
    return shard.report.ahead_of_its_map && !Planted("coordinator.writes_back_past_a_seal");
  };
  for (const auto& [id, listed] : map.servers()) {
    const Reports::Server* server = reports.Find(id);
    if (server != nullptr && IsOfALaterMap(*server, map)) return false;
    if (reports.Hears(id) ? std::ranges::any_of(server->shards, is_sealed) : map.IsLive(id)) {
      return false;
    }
  }
  const auto is_live = [&](NodeId member) { return map.IsLive(member.server); };
  return std::ranges::all_of(map.tablets(), [&](const Tablet& tablet) {
    return std::ranges::all_of(tablet.members, is_live);
  });
}

bool IsTheNewest(const Reports& reports, const ClusterMap& map) {
  if (Planted("coordinator.writes_back_any_map")) return !map.tablets().empty();
  return IsBorneOut(reports, map) && std::ranges::none_of(reports.servers(), [&](const auto& at) {
           return IsOfALaterMap(at.second, map);
         });
}

}  // namespace gimbal::coordination
