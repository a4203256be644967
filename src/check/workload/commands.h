#pragma once

// How an Operation is put on the wire.

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "check/operation.h"

namespace gimbal::check {

using Command = std::vector<std::string>;

// The keys of a group, or the fields of a hash, end in these.
inline constexpr std::array<std::string_view, 3> kParts = {"0", "1", "2"};

struct Spelling {
  std::string key_name;
  uint64_t once_client = 0;
  uint32_t value_bytes = 0;  // Roughly.
};

// To be sent together, on one connection.
std::vector<Command> CommandsFor(const Operation& op, const Spelling& spelling);

}  // namespace gimbal::check
