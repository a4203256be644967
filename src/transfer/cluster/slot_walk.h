#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "transfer/transfer.h"

namespace gimbal::transfer {

// Gets what follows the cursor in a reply, and counts it.
using OnStep = std::function<absl::Status(std::span<const RespValue> result, Tally& tally)>;

// Takes `command key cursor` through every slot, from cursor 0 until that comes back. Going slot by
// slot, it misses none that moves meanwhile. Each reply has the cursor and `results` more elements.
absl::StatusOr<Tally> WalkEverySlot(const Options& options, std::string_view command,
                                    size_t results, const OnStep& on_step);

}  // namespace gimbal::transfer
