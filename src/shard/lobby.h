#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <deque>
#include <string>

#include "wire/message.h"

namespace gimbal {

// A shard heeds only the processes that its own map lists. A clone of the cluster has the same
// secret and number, and its map has this cluster's ids and addresses; but no process of the clone
// is ever in this cluster's map. So messages from the unlisted wait here: a server that has just
// joined may be quicker than the map that admits it.
class Lobby {
 public:
  Lobby(ServerId self, const ClusterMap& map) : self_(self), map_(map) {}

  // Without a map, only its own coordinator can have told anybody of this process.
  bool Admits(NodeId from) const {
    return map_.FindServer(from.server) != nullptr || from.IsCoordinator() ||
           from.server == self_ || map_.version() == 0;
  }
  // The oldest messages are lost when it is full.
  void Hold(NodeId from, const Message& message);
  // Hands over, in order, those whose senders the map now lists. `take` may call any method.
  void OnMapChanged(absl::FunctionRef<void(NodeId, const Message&)> take);

 private:
  struct Held {
    NodeId from;
    std::string encoded;

    size_t Bytes() const { return sizeof(Held) + encoded.size(); }
  };

  const ServerId self_;
  const ClusterMap& map_;
  std::deque<Held> held_;
  size_t bytes_ = 0;
};

}  // namespace gimbal
