#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/token_bucket.h"
#include "command/command.h"

namespace gimbal {

// The 40 hexadecimal digits, and the port, by which clients know a shard in one of its roles.
std::string ClientNodeId(NodeId node, Role role);
uint16_t PortOfRole(const ServerInfo& server, uint16_t shard, Role role);

// The cluster map as clients see it.
// Thousands of clients ask at once after a change, so each reply is made once for each map.
class MapReplies {
 public:
  enum class Kind : uint8_t {
    kSlots,
    kShards,
    kNodes,
    kNodesAtBackup,
    kInfo,
    kGimbal,
    kCount,
  };

  explicit MapReplies(const NodeView& node) : node_(node) {}

  void Write(Kind kind, Reply& reply);
  // GIMBAL MAP for a client that has an earlier map, and can go on with that. Such maps are held to
  // a rate, so that they leave a slow link to a failover; beyond it the reply is TRYAGAIN.
  void WriteRefresh(Reply& reply);
  // By which clients tell this cluster from others. It is 0 while the map has no tablets.
  int64_t ClusterTag();

 private:
  struct Cached {
    uint64_t cluster = 0;
    MapVersion version = 0;
    std::string resp;
  };

  const NodeView& node_;
  // A map that has tablets never changes its cluster.
  int64_t tag_ = 0;
  TokenBucket refreshes_{500ms};
  // By kind, then RESP2 and RESP3.
  std::array<std::array<Cached, 2>, static_cast<size_t>(Kind::kCount)> cache_;
};

}  // namespace gimbal
