#pragma once

#include <algorithm>

#include "wire/cluster_map.h"

namespace gimbal {

// In a recovery the members give up their loaded copies in turn, so that two servers always have
// one. It is this member's turn if no member before it is still filling.
inline bool IsFirstToFill(const Tablet& tablet, NodeId self) {
  const auto first = std::ranges::find_if(tablet.members, [&](NodeId member) {
    return member == self || Includes(tablet.filling, member);
  });
  return first == tablet.members.end() || *first == self;
}

}  // namespace gimbal
