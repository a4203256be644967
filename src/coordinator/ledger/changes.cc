#include "coordinator/ledger/changes.h"

namespace gimbal::coordination {

void Changes::Add(const MapUpdate& update) {
  any_ = true;
  for (const ServerInfo& server : update.servers) servers_.insert(server.id);
  servers_.insert(update.servers_removed.begin(), update.servers_removed.end());
  for (const Tablet& tablet : update.tablets) ranges_.insert(tablet.slots);
  for (const Coverage& coverage : update.coverage) addresses_.insert(coverage.address);
}

MapUpdate Changes::ToUpdate(const ClusterMap& map, MapVersion from, MapVersion to) const {
  MapUpdate update{.cluster = map.cluster(), .from = from, .to = to};
  update.balancer_on = map.balancer_on();
  for (const SkippedVersions& range : map.skipped()) {
    if (range.before > from) update.skipped.push_back(range);
  }
  for (const ServerId id : servers_) {
    if (const ServerInfo* server = map.FindServer(id)) {
      update.servers.push_back(*server);
    } else {
      update.servers_removed.push_back(id);
    }
  }
  for (const SlotRange range : ranges_) {
    for (const Tablet& tablet : map.Overlapping(range)) {
      if (update.tablets.empty() || update.tablets.back().slots.last < tablet.slots.first) {
        update.tablets.push_back(tablet);
      }
    }
  }
  for (const ClientAddress& address : addresses_) {
    update.coverage.push_back({address, map.CoverageOf(address)});
  }
  return update;
}

}  // namespace gimbal::coordination
