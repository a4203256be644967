#pragma once

#include <cstddef>

namespace gimbal {

// Returns this process's resident memory, or 0 if the kernel does not say. It takes no lock and
// allocates nothing.
size_t ResidentBytes();

}  // namespace gimbal
