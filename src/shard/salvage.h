#pragma once

#include <optional>

#include "command/command.h"
#include "tablet/slots/slot_table.h"

namespace gimbal {

// The next records of every copy that a shard has of a slot, pending entries and tombstones too,
// that are above `after` and that no earlier recovery has given up. Nothing if the copy that the
// cursor is in has gone.
std::optional<SalvageStep> SalvageSome(const SlotState& state, Version after, SalvageCursor cursor);

}  // namespace gimbal
