#pragma once

#include <absl/status/status.h>

#include <string>
#include <vector>

#include "bench/workload/workload.h"
#include "io/net/address.h"

namespace gimbal::bench {

// The least that any server could cost: the real servers' event loop and parser, and no store. It
// speaks just enough Redis Cluster for the benchmark's stock client, and makes each value up from
// its key, so it forgets writes.
struct FloorServer {
  Endpoint first;  // Each thread is a node, on the next port, with an equal part of the slots.
  // If several machines serve as one cluster, the names by which clients reach them all.
  std::vector<std::string> hosts;
  size_t threads = 1;
  std::vector<int> cpus;
  ValueSizes value_sizes;

  // Returns only if it cannot start.
  absl::Status Serve() const;
};

}  // namespace gimbal::bench
