#include <absl/strings/numbers.h>

#include <algorithm>
#include <stdexcept>

#include "io/net/address.h"
#include "node/coordinator/admin_json.h"

namespace gimbal {
namespace {

std::string_view FateOf(const Cut& cut) {
  if (cut.is_intact) return "intact";
  if (!cut.has_copy) return "lost";
  return cut.whole_as_of != 0 ? "on_disks" : "unknown";
}

Json TimeOrNull(WallMs time) { return time != 0 ? Json(time) : Json(); }

Json AddressesOf(const Nodes& nodes, const RecoveryPlan& plan) {
  Json addresses = Json::array();
  for (const NodeId node : nodes) {
    const ServerInfo& server = plan.servers.at(node.server);
    // Only a shard's port for peers is sure to lead to that shard.
    addresses.push_back(Endpoint{server.host, server.PeerPort(node.shard)}.ToString());
  }
  return addresses;
}

Json CutAsJson(const Cut& cut, const RecoveryPlan& plan) {
  Json json = {{"slots", cut.slots},
               {"fate", FateOf(cut)},
               {"whole_as_of_ms", TimeOrNull(cut.whole_as_of)},
               {"behind", cut.is_behind || cut.has_gap},
               {"noted_at_ms", TimeOrNull(cut.noted_at)}};
  if (cut.fragments.empty()) return json;
  json["salvage"] = {{"after", cut.version},
                     {"holders", AddressesOf(cut.fragments, plan)},
                     {"sources", AddressesOf(cut.sources, plan)}};
  return json;
}

std::vector<SlotRange> SlotsWithFate(std::string_view fate, const std::vector<Cut>& cuts) {
  std::vector<SlotRange> ranges;
  for (const Cut& cut : cuts) {
    if (FateOf(cut) != fate) continue;
    if (ranges.empty() || ranges.back().last + 1 != cut.slots.first) ranges.push_back(cut.slots);
    ranges.back().last = cut.slots.last;
  }
  return ranges;
}

}  // namespace

void to_json(Json& json, const RecoveryPlan& plan) {
  json = {{"slots", plan.slots}, {"dry_run", !plan.is_recorded}};
  for (const char* fate : {"intact", "on_disks", "unknown", "lost"}) {
    json[fate] = SlotsWithFate(fate, plan.cuts);
  }
  json["cuts"] = Json::array();
  for (const Cut& cut : plan.cuts) {
    json["cuts"].push_back(CutAsJson(cut, plan));
    if (FateOf(cut) != "on_disks") continue;
    json["saved_at_ms"] = std::min(json.value("saved_at_ms", cut.whole_as_of), cut.whole_as_of);
  }
  // As text, since JavaScript would round it.
  if (plan.fragments != 0) json["fragments"] = std::to_string(plan.fragments);
}

void from_json(const Json& json, RecoveryRequest& request) {
  request.dry_run = json.value("dry_run", false);
  if (!absl::SimpleAtoi(json.value("salvaged", "0"), &request.salvaged)) {
    throw std::invalid_argument("salvaged must be the `fragments` of a dry run");
  }
}

}  // namespace gimbal
