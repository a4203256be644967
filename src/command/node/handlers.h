#pragma once

// The commands that need no slot; table.cc says what each does.

#include "command/table.h"

namespace gimbal {

// The release of Redis whose replies these are. Clients choose what to send by it.
inline constexpr std::string_view kRedisVersion = "7.0.15";

namespace handlers {

// connection.cc
NodeHandler Ok, Ping, Echo, Quit, Select, Hello, Auth, ReadOnly, ReadWrite;
NodeHandler ClientId, ClientGetName, ClientSetName, ClientSetInfo, ClientCapa, ClientInfo;
NodeHandler GimbalMultiplex, GimbalDeadline;

// cluster.cc
NodeHandler ClusterSlots, ClusterShards, ClusterNodes, ClusterInfo, ClusterMyId, ClusterKeySlot;
NodeHandler GimbalCluster, GimbalMap, GimbalDigest;

// server.cc
NodeHandler Info, ConfigGet, ShowRole;

// sweeps.cc
NodeHandler Scan, GimbalScan, FlushAll, DbSize, Wait;

// slow_log.cc
NodeHandler SlowLogGet, SlowLogLen, SlowLogReset, LatencyLatest;

// introspection.cc
NodeHandler CommandInfo, CommandCount, CommandList, CommandDocs, CommandGetKeys;

}  // namespace handlers
}  // namespace gimbal
