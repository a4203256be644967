#pragma once

#include <map>
#include <optional>
#include <string>

#include "io/descriptor.h"
#include "io/net/socket.h"

namespace gimbal {

// Open files that one process of a server passes to the next, by name. They have no path, so nobody
// else can open them, and they go with the last process that holds them.
struct PassedFiles {
  // Invalid if there is none.
  Descriptor Take(const std::string& name) {
    auto found = by_name.extract(name);
    return found ? std::move(found.mapped()) : Descriptor();
  }

  // Its own descriptor, so the socket listens on when `listener` is closed.
  void AddListener(const Endpoint& at, const Socket& listener);
  std::optional<Socket> TakeListener(const Endpoint& at);
  bool HasListener(const Endpoint& at) const;

  // Names have no spaces or colons.
  std::map<std::string, Descriptor> by_name;
};

}  // namespace gimbal
