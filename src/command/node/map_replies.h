#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "command/command.h"

namespace gimbal {

// The 40 hexadecimal digits by which clients know a shard.
std::string ClientNodeId(NodeId node);

// The cluster map as clients see it: every shard is a node, and the primary of what it owns.
// Thousands of clients ask at once after a change, so each reply is made once for each map.
class MapReplies {
 public:
  enum class Kind : uint8_t {
    kSlots,
    kShards,
    kNodes,
    kInfo,
    kGimbal,
    kCount,
  };

  explicit MapReplies(const NodeView& node) : node_(node) {}

  void Write(Kind kind, Reply& reply);

 private:
  struct Cached {
    uint64_t cluster = 0;
    MapVersion version = 0;
    std::string resp;
  };

  const NodeView& node_;
  // By kind, then RESP2 and RESP3.
  std::array<std::array<Cached, 2>, static_cast<size_t>(Kind::kCount)> cache_;
};

}  // namespace gimbal
