#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sim/clients/client.h"

namespace gimbal::sim {

// Filled in when the reply comes, with its RESP; an empty string if the connection broke.
using Awaited = std::shared_ptr<std::optional<std::string>>;

// A key of that slot, which the workload never uses.
std::string KeyIn(Slot slot, std::string_view name);

// A script's own client, which no fault cuts off. Each call has a connection to itself.
class Console {
 public:
  Console(World& world, Cluster& cluster)
      : world_(world), cluster_(cluster), client_(world, cluster) {}

  // Sends once.
  Awaited Send(Address to, const Command& command, bool read_only = false);
  // Sends to the owner of the command's key, and follows redirects.
  Awaited Send(const Command& command);

 private:
  enum class Manner : uint8_t { kOnce, kReadOnly, kRedirected };

  void Follow(Address to, const Command& command, Manner manner, const Awaited& awaited);

  World& world_;
  Cluster& cluster_;
  Client client_;
};

}  // namespace gimbal::sim
