#pragma once

#include <vector>

#include "disk/loader.h"
#include "tablet/slots/slot_table.h"
#include "wire/disk_status.h"

namespace gimbal {

// The copies that a shard began with, from its disk or from the memory that the last process kept:
// whose they were, and whether they may be used.
class Inheritance {
 public:
  // Moves the copies into the table.
  Inheritance(const Context& context, SlotTable& slots, Loaded& loaded);

  // In the order in which they were loaded. They last only until the table changes.
  const std::vector<Copy*>& copies() const { return copies_; }

  // Until the map shows that they belong to this cluster and are not from its future, the shard
  // must take no part in the protocol.
  bool AwaitsMap() const { return awaits_map_; }
  // Calls `before_freeing` if they turn out to be another cluster's.
  void OnMapChanged(absl::FunctionRef<void()> before_freeing);

  // The incarnations whose exact last state the shard will have at a clean stop, its own first.
  std::vector<ServerId> Lineage() const;
  // It is an heir, and that list would leave out no ancestor.
  bool CanPassOnLineage() const;

  // Only the fields about what was loaded.
  const DiskStatus& Status();

 private:
  const Context& context_;
  SlotTable& slots_;
  DiskStatus status_;
  std::vector<Copy*> copies_;
  bool awaits_map_;
  size_t copies_listed_ = 0;
};

}  // namespace gimbal
