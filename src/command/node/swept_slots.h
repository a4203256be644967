#pragma once

#include <map>

#include "base/slot_set.h"
#include "command/node/topology.h"
#include "wire/cluster_map.h"

namespace gimbal {

class NodeView;

// Which slots the commands without keys concern, at each of a server's addresses.
class SweptSlots {
 public:
  struct AtAddress {
    // Those that the server owns, and those that map replies give to the address.
    SlotSet own;
    // Some of these are another process's: one that had the address before, or claims it by
    // mistake.
    bool is_shared = false;
    // `own`, and what the address covers.
    BySweep<SlotSet> swept;
    // An earlier map, or this one, in which `swept.scan` was the same. It changes only with that.
    MapVersion scanned_since = 0;
    // A hash of which servers are primaries, and of which one this is.
    uint16_t primaries_hash = 0;
  };

  explicit SweptSlots(const NodeView& node) : node_(node) {}

  // By the node's present map. It lasts until that changes.
  const AtAddress& At(PortOffset port);

 private:
  AtAddress List(PortOffset port) const;

  struct Cached {
    MapVersion version = 0;
    AtAddress slots;
  };

  const NodeView& node_;
  std::map<PortOffset, Cached> by_port_;
};

}  // namespace gimbal
