#pragma once

#include <memory>

#include "command/command.h"
#include "wire/sweep_messages.h"

namespace gimbal {

// Does a peer's request to scan. Its reply is OK, with the page in `result`, or an error.
std::unique_ptr<Procedure> ScanForAPeer(const NodeView& node, const SweepRequest& request,
                                        SweepReply& result);

}  // namespace gimbal
