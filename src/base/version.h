#pragma once

#include <string_view>

namespace gimbal {

// As in CHANGELOG.md. The formats have numbers of their own; see wire/format.h.
std::string_view ProgramVersion();

}  // namespace gimbal
