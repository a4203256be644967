#pragma once

#include <bitset>
#include <string>

#include "disk/loader.h"
#include "wire/cluster_map.h"

namespace gimbal {

// A folder may have been loaded without some of its files. The others then hold writes that are not
// in memory, and that count again if the operator brings what is missing. So no file may be removed
// until the cluster has gone on without the shard's earlier incarnations. The same holds if the
// disk was failing, since only the files show that.
class MissingFiles {
 public:
  explicit MissingFiles(const Loaded& loaded);

  bool MayMatter() const { return may_matter_; }
  // Some are known to be missing.
  bool Matter() const { return may_matter_ && has_hole_; }
  // The map must be one that the loaded copies belong to.
  void Review(const ClusterMap& map, ServerId self, bool holds_loaded_copies);

 private:
  bool AreCountedOn(const ClusterMap& map, ServerId self) const;

  const StreamOwner owner_;
  const bool has_hole_;
  const bool was_failing_;
  bool may_matter_;
  // The slots of which no missing file can have anything newer.
  std::bitset<kSlotCount> unaffected_;
  MapVersion counted_on_in_ = 0;
};

}  // namespace gimbal
