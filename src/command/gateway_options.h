#pragma once

#include <optional>
#include <string_view>

#include "base/time.h"

namespace gimbal {

// What a user, or a connection with GIMBAL OPTIONS, has asked of gateways. Shards ignore it.
struct GatewayOptions {
  static bool IsName(std::string_view name);
  // Returns what is wrong with the name or the value; empty if it has been taken.
  std::string_view Set(std::string_view name, std::string_view value);
  bool operator==(const GatewayOptions&) const = default;

  // Nothing stands for the gateway's own, and zero for none.
  std::optional<Duration> read_deadline;
  // A MULTI across slots runs as one transaction for each. It is off because the whole is then not
  // atomic; turn it on for libraries that wrap every pipeline in MULTI. See docs/clients.md.
  bool splits_multi = false;
  // Commands take effect in their order even on different slots. It is off because each then waits
  // a round trip for the one before; turn it on where one write announces another.
  bool is_ordered = false;
};

}  // namespace gimbal
