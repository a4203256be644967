#pragma once

// How an Operation looks on the wire, in both directions.

#include <string>
#include <string_view>
#include <vector>

#include "check/operation.h"

namespace gimbal::check {

struct Spelling {
  std::string_view key_name;
  uint64_t once_client = 0;
  uint32_t value_bytes = 0;  // Roughly.
};

std::vector<std::string> ArgumentsOf(const Operation& op, const Spelling& spelling);

// Returns `op` with what the reply says. `plain` also accepts the refusals that only Redis has.
Operation Interpret(Operation op, std::string_view reply, bool plain);

}  // namespace gimbal::check
