#pragma once

// In the draft a tablet's log members are apart from its members, so that it can settle, move and
// be parted like any other. In a recorded map they are its last members, and stand-ins, which is
// all that servers need to know.

#include <optional>
#include <string_view>
#include <vector>

#include "wire/cluster_map.h"

namespace gimbal::coordination {

void MergeLogMembers(Tablet& drafted);
// Those of its tablets that have any, as the draft has them.
std::vector<Tablet> WithLogMembersApart(const ClusterMap& recorded);

// Format 7 stored each tablet that has a log member as a move, and the true ones after the update's
// end. Later formats store the update as it is.
std::optional<MapUpdate> FromStoredUpdate(std::string_view stored);

}  // namespace gimbal::coordination
