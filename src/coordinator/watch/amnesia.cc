#include "coordinator/watch/amnesia.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/marks.h"

namespace gimbal::coordination {
namespace {

constexpr std::string_view kWayBack =
    "Nothing is changed meanwhile; see \"etcd has lost its data\" in docs/operations.md";

bool IsAheadOf(const Reports::Server& server, const ClusterMap& map) {
  return !map.DescendsFrom(server.map_version) ||
         std::ranges::any_of(server.shards, [&](const Reports::Shard& shard) {
           return shard.report.disk.cluster == map.cluster() && IsAheadOf(shard.report.disk, map);
         });
}

}  // namespace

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

// No later epoch can have started without sealing a member of this map's.
bool IsTheNewest(const Reports& reports, const ClusterMap& map) {
  if (map.tablets().empty()) return false;
  if (Planted("coordinator.writes_back_any_map")) return true;
  for (const auto& [id, server] : map.servers()) {
    if (map.IsLive(id) && !reports.Hears(id)) return false;
  }
  for (const auto& [id, server] : reports.servers()) {
    const auto is_sealed = [](const Reports::Shard& shard) {
      return shard.report.ahead_of_its_map && !Planted("coordinator.writes_back_past_a_seal");
    };
    if (IsForeign(server, map)) continue;
    if (IsAheadOf(server, map) ||
        (reports.Hears(id) && std::ranges::any_of(server.shards, is_sealed)))
      return false;
  }
  const auto is_live = [&](NodeId member) { return map.IsLive(member.server); };
  return std::ranges::all_of(map.tablets(), [&](const Tablet& tablet) {
    return std::ranges::all_of(tablet.members, is_live);
  });
}

}  // namespace gimbal::coordination
