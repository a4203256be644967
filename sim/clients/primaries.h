#pragma once

#include <functional>
#include <vector>

#include "sim/clients/client.h"

namespace gimbal::sim {

// Loads the map from that address, as a stock client does. `done` gets its primaries in a random
// order, or none if there was no map to be had.
void LoadPrimaries(World& world, Client& client, Address from,
                   const std::function<void(std::vector<Address>)>& done);

}  // namespace gimbal::sim
