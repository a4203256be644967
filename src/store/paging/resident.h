#pragma once

#include <cstddef>

namespace gimbal {

// Of this process; 0 if the kernel does not say. It takes no lock and allocates nothing.
size_t ResidentBytes();

}  // namespace gimbal
