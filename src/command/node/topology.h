#pragma once

// The cluster as stock clients see it, which is in the shape of a Redis cluster. A server is one
// primary, at its first port. Each of its next two ports stands for a replica of one other primary,
// and a primary has the same replicas for all its slots. See journal/one-node-for-each-server.md.
//
// Among three primaries or more, an address is listed for as long as its server has slots: a move
// changes only whose replica it is. node-redis fails the calls in flight to one that drops out.

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/slot_set.h"
#include "wire/cluster_map.h"

namespace gimbal {

// Which of a server's ports a client has dialled, counted from the first.
using PortOffset = uint16_t;
inline constexpr PortOffset kPrimaryPort = 0;

// What a client takes for a node.
struct ClientNode {
  ClientNode(const ServerInfo& server, PortOffset offset);

  // 40 hexadecimal digits.
  std::string id;
  ClientAddress address;
  // Where Redis has its cluster bus.
  uint16_t peer_port = 0;
  bool has_tls = false;
  // Of a replica: it is still copying some of its primary's slots.
  bool is_filling = false;
};

class Topology {
 public:
  // What CLUSTER SHARDS calls a shard.
  struct Group {
    ClientNode primary;
    // Where their ports allow, the servers that back up most of the slots. They pass on reads of
    // those that they lack.
    absl::InlinedVector<ClientNode, kCopies - 1> replicas;
    SlotSet slots;
  };

  struct Range {
    SlotRange slots;
    const Group* group = nullptr;
  };

  // It has a group for `self` and for every live server, even without slots.
  Topology(const ClusterMap& map, const ServerInfo& self);
  Topology(const Topology&) = delete;
  Topology& operator=(const Topology&) = delete;

  const std::map<ServerId, Group>& groups() const { return groups_; }
  // In slot order. Neighbours have different groups.
  const std::vector<Range>& ranges() const { return ranges_; }
  // The map must have tablets.
  const Group& GroupOf(Slot slot) const;
  // Nothing if that port stands for no replica.
  std::optional<ServerId> PrimaryOf(ServerId server, PortOffset offset) const;
  bool IsReplicaOf(Slot slot, ServerId server, PortOffset offset) const;

 private:
  void AddReplica(const ServerInfo& server, size_t ports, ServerId primary, bool is_filling);

  std::map<ServerId, Group> groups_;
  std::vector<Range> ranges_;
  std::map<std::pair<ServerId, PortOffset>, ServerId> primary_of_;
};

}  // namespace gimbal
