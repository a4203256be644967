#pragma once

#include <string>

#include "node/coordinator/admin_json.h"

namespace gimbal {

// For people: as of when each slot of a recovery's plan is whole, and how much that can be trusted.
// Every line begins with a newline.
std::string DescribeCuts(const Json& plan);

}  // namespace gimbal
