#pragma once

#include <optional>
#include <string_view>

#include "base/time.h"
#include "wire/cluster_map.h"

namespace gimbal {

// Follows the map of a server that has asked to leave, and says when it may stop.
class Departure {
 public:
  Departure(ServerId self, Instant now) : self_(self), began_(now) {}

  // Why there is no more to wait for; empty while there is.
  std::string_view Outcome(const ClusterMap& map, Instant now);

 private:
  bool IsNeededBy(const Tablet& tablet, const ClusterMap& map) const;

  const ServerId self_;
  const Instant began_;
  std::optional<Instant> relieved_at_;
};

}  // namespace gimbal
