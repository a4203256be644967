#pragma once

// In the draft a tablet's log members are apart from its members, so that it can settle, move and
// be parted like any other. In a recorded map they are its last members, and stand-ins, which is
// all that servers need to know.

#include <vector>

#include "wire/cluster_map.h"

namespace gimbal::coordination {

void MergeLogMembers(Tablet& drafted);
// Those of its tablets that have any, as the draft has them.
std::vector<Tablet> WithLogMembersApart(const ClusterMap& recorded);

}  // namespace gimbal::coordination
