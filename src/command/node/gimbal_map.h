#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "base/token_bucket.h"
#include "command/command.h"

namespace gimbal {

// A reply to GIMBAL MAP. With `since` it is in the form of CLIENT CAPA MAP-CHANGES, and has only
// what has changed after that version; 0 gives everything.
void WriteGimbalMap(const ClusterMap& map, int64_t tag, std::optional<MapVersion> since,
                    Reply& reply);

// The cluster map as Gimbal's own client sees it.
class GimbalMapReplies {
 public:
  explicit GimbalMapReplies(const NodeView& node) : node_(node) {}

  void Write(std::optional<MapVersion> since, Reply& reply);
  // GIMBAL MAP for a client that has an earlier map, and can go on with that. Such maps are held to
  // a rate, so that they leave a slow link to a failover; beyond it the reply is TRYAGAIN.
  void WriteRefresh(std::optional<MapVersion> since, Reply& reply);
  // By which clients tell this cluster from others. It is 0 while the map has no tablets.
  int64_t ClusterTag();

 private:
  struct Cached {
    uint64_t cluster = 0;
    MapVersion version = 0;
    std::optional<MapVersion> since;
    std::string resp;
  };

  const NodeView& node_;
  // A map that has tablets never changes its cluster.
  int64_t tag_ = 0;
  TokenBucket refreshes_{500ms};
  // The whole map in its two forms, and the changes that were asked for last.
  std::array<Cached, 3> cache_;
};

}  // namespace gimbal
