#pragma once

// The cluster, the load and the network that a seed of a swarm stands for.

#include "sim/cases/suites.h"
#include "sim/scenario/scenario.h"

namespace gimbal::sim {

// A collection is at least this many times as large as a string of the other swarms. The tiny
// chunks and rates that make those moves last are larger by as much.
constexpr size_t kCollectionScale = 16;

Shape DrawShape(Random& random, const SwarmOptions& options);
TrafficOptions DrawTraffic(Random& random);
Weather DrawWeather(Random& random);

}  // namespace gimbal::sim
