#include "base/version.h"

namespace gimbal {

std::string_view ProgramVersion() { return GIMBAL_VERSION; }

}  // namespace gimbal
