#include "tablet/uncertain_writes.h"

#include <algorithm>

namespace gimbal {

void UncertainWrites::Add(const Write& write) {
  Write& latest = writes_.try_emplace(write.slot, write).first->second;
  const Version after = std::min(latest.after, write.after);
  if (latest.entry < write.entry) latest = write;
  latest.after = after;
}

bool UncertainWrites::MoveDecided(const ClusterMap& map, WrittenSlots& written) {
  std::erase_if(writes_, [&](const auto& at) {
    const Write& write = at.second;
    Version commit = write.owners_commit == nullptr ? Version{} : write.owners_commit->load();
    if (const Tablet* tablet = map.FindTablet(write.slot);
        tablet != nullptr && commit < write.entry) {
      commit = StartOf(tablet->started ? tablet->epoch : tablet->settled);
    }
    if (commit < write.entry) return false;
    written.Add({.slot = write.slot,
                 .tablet = {write.slot, write.slot},
                 .after = write.after,
                 .last = commit,
                 .ordered_in = EpochOf(write.entry)});
    return true;
  });
  return writes_.empty();
}

}  // namespace gimbal
