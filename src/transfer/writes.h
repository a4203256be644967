#pragma once

#include <absl/status/statusor.h>

#include "command/table.h"

namespace gimbal::transfer {

// The command, if it is a write with keys and within the limits. Otherwise Unimplemented.
absl::StatusOr<const Command*> IdentifyWrite(Args args);

}  // namespace gimbal::transfer
