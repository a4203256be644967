#pragma once

#include "command/node/shared_state.h"

namespace gimbal {

// It takes some microseconds.
ProcessUsage MeasureProcess();

}  // namespace gimbal
