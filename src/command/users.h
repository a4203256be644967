#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "command/gateway_options.h"

namespace gimbal {

// Each includes those before it.
enum class Rights : uint8_t { kNone, kRead, kReadWrite };

struct User {
  std::string name;
  Rights rights = Rights::kNone;
  std::string password;
  bool may_run_scripts = false;
  // It may use only keys that match one of these. With none, it may use any.
  std::vector<std::string> key_patterns;
  // Its requests yield to all others.
  bool is_batch = false;
  // Commands on keys a second, at each server, and the estimated time of one. Zero is no limit.
  uint32_t rate_max = 0;
  uint8_t cost_max_ms = 0;
  GatewayOptions gateway;

  bool IsConfined() const { return !key_patterns.empty(); }
  bool operator==(const User&) const = default;
};

// With none, every connection may do anything. A name may come twice, so that its password can be
// changed without an outage.
using Users = std::vector<User>;

}  // namespace gimbal
