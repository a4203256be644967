#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "command/node/topology.h"
#include "command/reply.h"

namespace gimbal {

// Every node gives the same, since none lags. Lettuce does not read from a replica that gives 0.
inline constexpr int kReplicationOffset = 1;

// What one server tells stock clients of one map. Any thread may use it.
class MapReplies {
 public:
  MapReplies(const ClusterMap& map, const ServerInfo& self);

  bool IsOlderThan(const ClusterMap& map) const {
    return cluster_ != map.cluster() || version_ < map.version();
  }

  // The replies to CLUSTER SLOTS and SHARDS.
  std::string_view Slots(Protocol protocol) const;
  std::string_view Shards(Protocol protocol) const;
  // The texts of CLUSTER NODES, and of INFO up to the address's own epoch.
  std::string Nodes(PortOffset asked) const;
  std::string_view Info() const { return info_; }

  const Topology& topology() const { return topology_; }
  // That of one of the server's ports. A port that stands for no replica must still name a primary,
  // and names the server's own.
  const Topology::Group& GroupAt(PortOffset offset) const;

 private:
  struct LazyText {
    std::once_flag made;
    std::string text;
  };
  using ByProtocol = std::array<LazyText, 2>;
  using Writer = void (*)(const Topology&, Reply&);

  std::string_view Encoded(ByProtocol& texts, Protocol protocol, Writer write) const;

  const ServerInfo self_;
  const uint64_t cluster_;
  const MapVersion version_;
  const Topology topology_;
  const std::string info_;
  mutable ByProtocol slots_;
  mutable ByProtocol shards_;
  mutable LazyText nodes_;
};

// Thousands of clients ask at once after a change, so the threads of a server share the replies.
class LatestMapReplies {
 public:
  // They are of that map, or of a newer one that another thread has.
  std::shared_ptr<const MapReplies> For(const ClusterMap& map, const ServerInfo& self);

 private:
  std::mutex mutex_;
  std::shared_ptr<const MapReplies> latest_;
};

}  // namespace gimbal
