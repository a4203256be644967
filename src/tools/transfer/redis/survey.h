#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "tools/transfer/redis/layout.h"

namespace gimbal::transfer {

// Reads every key of a Redis, and names all that an import cannot carry, as in
// "12 keys of type list, such as 'jobs'".
absl::StatusOr<std::vector<std::string>> Survey(const Layout& layout, const client::Login& login);

}  // namespace gimbal::transfer
