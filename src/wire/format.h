#pragma once

// The version of what travels between peers and of what is kept in etcd. It rises whenever either
// changes, and programs whose formats differ by one work together. So a new format may only add a
// message, or a field at the very end of a message or of a stored value; and it must manage without
// them when the other side is older. Removing something takes two steps.

#include <cstdint>
#include <string>

namespace gimbal {

uint32_t OwnFormat();
bool WorksWithFormat(uint32_t other);
std::string WhyFormatIsRefused(uint32_t other);

}  // namespace gimbal
