#pragma once

#include <string>
#include <vector>

#include "gimbal/client.h"
#include "sim/clients/client_process.h"
#include "sim/cluster/cluster.h"

namespace gimbal::sim {

// Connects a ClientProcess to the cluster's servers, over the simulated network.
ClientProcess::Dialer DialerOf(Cluster& cluster);
// Every server, as "host:port".
std::vector<std::string> SeedsOf(Cluster& cluster);

// A program that uses the C++ library.
struct Library {
  Library(World& world, Cluster& cluster, Host host, client::Options options);

  ClientProcess process;
  client::Client client;
};

}  // namespace gimbal::sim
