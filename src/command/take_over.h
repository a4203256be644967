#pragma once

#include <utility>

#include "command/command.h"

namespace gimbal {

// Makes `own`, the state of a new connection of this thread, that of one from another thread.
inline void TakeOverClient(Commands& thread, ClientState& own, ClientState other) {
  auto listed = thread.clients().extract(own.id);
  own = std::move(other);
  listed.key() = own.id;
  thread.clients().insert(std::move(listed));
}

}  // namespace gimbal
