#pragma once

// The commands that need no slot; table.cc says what each does.

#include "command/table.h"

namespace gimbal {

// The release of Redis whose replies these are. Clients choose what to send by it.
inline constexpr std::string_view kRedisVersion = "7.0.15";
inline constexpr int kRedisVersionNumber = 0x07000f;

namespace handlers {

// connection.cc
NodeHandler Ok, Ping, Echo, Quit, Select, Hello, Auth, ReadOnly, ReadWrite;
NodeHandler ClientId, ClientGetName, ClientSetName, ClientSetInfo, ClientCapa, Reset;
NodeHandler ClientMaintNotifications, GimbalFormat, GimbalMultiplex, GimbalDeadline, GimbalClock;
NodeHandler GimbalGap;

// gateway_proof.cc
NodeHandler GimbalChallenge, GimbalProve;

// command/gateway_options.cc
NodeHandler GimbalOptions;

// clients.cc
NodeHandler ClientInfo, ListClients, ClientKill;

// slot_contents.cc
NodeHandler ClusterCountKeysInSlot, ClusterGetKeysInSlot;

// cluster.cc
NodeHandler ClusterSlots, ClusterShards, ClusterNodes, ClusterInfo, ClusterMyId, ClusterKeySlot;
NodeHandler GimbalCluster, GimbalMap, GimbalDigest, GimbalSalvage;

// command/feed/feed_commands.cc
NodeHandler GimbalChanges, GimbalSlotState, GimbalStandby;

// server.cc
NodeHandler Info, ConfigGet, ShowRole, Time;

// scans.cc
NodeHandler Scan, GimbalScan, ClusterScan;

// flushes.cc
NodeHandler FlushAll;

// counts.cc
NodeHandler DbSize, Wait;

// wait_aof.cc
NodeHandler WaitAof;

// slow_log.cc
NodeHandler SlowLogGet, SlowLogLen, SlowLogReset, LatencyLatest;

// introspection.cc
NodeHandler CommandInfo, CommandCount, CommandList, CommandDocs, CommandGetKeys;

}  // namespace handlers
}  // namespace gimbal
