#include "disk/missing_files.h"

#include <algorithm>

#include "base/marks.h"

namespace gimbal {

MissingFiles::MissingFiles(const Loaded& loaded)
    : owner_(loaded.end.owner),
      has_hole_(loaded.has_hole),
      was_failing_(loaded.failed_after != 0),
      may_matter_(was_failing_ || has_hole_ || (loaded.heir_of.empty() && loaded.lacks_its_start)) {
  if (Planted("disk.removes_files_beside_a_missing_one")) may_matter_ = false;
  for (const auto& copy : loaded.copies) unaffected_[copy->slot] = !has_hole_;
}

void MissingFiles::Review(const ClusterMap& map, ServerId self, bool holds_loaded_copies) {
  // A map that was made anew from the disks names no earlier incarnation.
  if (!may_matter_ || ((has_hole_ || was_failing_) && holds_loaded_copies)) return;
  if (map.tablets().empty() || map.version() == counted_on_in_) return;
  may_matter_ = AreCountedOn(map, self);
  counted_on_in_ = map.version();
}

bool MissingFiles::AreCountedOn(const ClusterMap& map, ServerId self) const {
  const auto is_ancestor = [&](NodeId node) {
    const ServerInfo* server = map.FindServer(node.server);
    return node.shard == owner_.shard && node.server != self && server != nullptr &&
           server->name == owner_.server;
  };
  return std::ranges::any_of(map.tablets(), [&](const Tablet& tablet) {
    return (std::ranges::any_of(tablet.members, is_ancestor) ||
            std::ranges::any_of(tablet.donors, is_ancestor)) &&
           !std::ranges::all_of(tablet.slots.Each(), [&](Slot slot) { return unaffected_[slot]; });
  });
}

}  // namespace gimbal
