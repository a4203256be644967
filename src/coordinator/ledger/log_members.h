#pragma once

// In the draft a tablet's log members are apart from its members, so that it can settle, move and
// be parted like any other. In a recorded map they are its last members, and stand-ins, which is
// all that servers need to know.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "wire/cluster_map.h"

namespace gimbal::coordination {

void MergeLogMembers(Tablet& drafted);
// Those of its tablets that have any, as the draft has them.
std::vector<Tablet> WithLogMembersApart(const ClusterMap& recorded);

// A standby of 0.2.0 knows no log members, and would leave them waiting for ever. So the store has
// each of their tablets as a move that it can finish, and the true ones after the update's end,
// where it does not read. `before` is the map that the update applies to.
std::string ToStoredUpdate(const MapUpdate& update, const ClusterMap& before);
std::optional<MapUpdate> FromStoredUpdate(std::string_view stored);

}  // namespace gimbal::coordination
