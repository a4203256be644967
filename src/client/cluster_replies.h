#pragma once

// The two ways in which a Redis Cluster server says where slots are. Views point into the reply.

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "client/resp_reader.h"

namespace gimbal {

struct HostAndPort {
  // Redis may leave it empty, for the host that was asked.
  std::string_view host;
  uint16_t port = 0;
};

// "host:port"
std::optional<HostAndPort> ReadAddress(std::string_view text);
// [host, port, ...]
std::optional<HostAndPort> ReadAddress(const RespValue& node);
// [first, last, ...]
std::optional<SlotRange> ReadSlots(const RespValue& range);

// Where a MOVED or an ASK points. The error may still have its line's end.
inline std::optional<HostAndPort> ReadRedirect(std::string_view error) {
  if (error.ends_with("\r\n")) error.remove_suffix(2);
  return ReadAddress(error.substr(error.rfind(' ') + 1));
}

struct SlotHolders {
  SlotRange slots;
  std::vector<HostAndPort> nodes;  // The owner, then any replicas.
};

// A reply to CLUSTER SLOTS. Empty if it is anything else, or malformed in any part.
std::vector<SlotHolders> ReadClusterSlots(const RespValue& reply);

}  // namespace gimbal
