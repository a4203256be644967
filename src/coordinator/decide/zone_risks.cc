#include "coordinator/decide/zone_risks.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>
#include <string_view>

namespace gimbal::coordination {
namespace {

// By zone: the slots of which some writes are nowhere else.
std::map<std::string_view, size_t> CountConfinedSlots(const Context& context) {
  std::map<std::string_view, size_t> confined;
  for (const Tablet& tablet : context.map().tablets()) {
    Nodes holders = context.Live(tablet.donors);
    for (const NodeId member : context.Live(tablet.members)) {
      if (!Includes(tablet.filling, member)) holders.push_back(member);
    }
    // The holders have the older writes, and the members the newer.
    for (const Nodes& nodes : {holders, tablet.members}) {
      if (nodes.empty()) continue;
      const std::string& zone = context.Server(nodes.front().server).zone;
      const auto is_there = [&](NodeId node) { return context.Server(node.server).zone == zone; };
      if (!std::ranges::all_of(nodes, is_there)) continue;
      confined[zone] += tablet.slots.Size();
      break;
    }
  }
  return confined;
}

}  // namespace

std::vector<ZoneStatus> DescribeZones(const Context& context, const MemoryAccount& memory) {
  std::map<std::string_view, size_t> sizes;
  size_t live = 0;
  for (const auto& [id, server] : context.map().servers()) {
    if (server.state == ServerState::kDown) continue;
    ++live;
    if (!server.zone.empty()) ++sizes[server.zone];
  }
  if (sizes.empty() || context.map().tablets().empty()) return {};
  std::map<std::string_view, size_t> confined = CountConfinedSlots(context);
  const auto risk_of = [&](std::string_view zone, size_t size) -> std::string {
    if (confined[zone] > 0) return fmt::format("it has every copy of {} slots", confined[zone]);
    if (live - size < kCopies) return "fewer than three servers would be left";
    if (2 * size > live) return "it has over half of the servers";
    if (!memory.CouldRepairWithout(zone)) return "the others lack the memory for three copies";
    return "";
  };
  std::vector<ZoneStatus> zones;
  zones.reserve(sizes.size());
  for (const auto& [zone, size] : sizes) zones.push_back({std::string(zone), risk_of(zone, size)});
  return zones;
}

}  // namespace gimbal::coordination
