#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace gimbal {

// Each includes those before it.
enum class Rights : uint8_t { kNone, kRead, kReadWrite };

struct User {
  std::string name;
  Rights rights = Rights::kNone;
  std::string password;

  bool operator==(const User&) const = default;
};

// With none, every connection may do anything. A name may come twice, so that its password can be
// changed without an outage.
using Users = std::vector<User>;

}  // namespace gimbal
