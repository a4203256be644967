#pragma once

#include <memory>

#include "command/command.h"
#include "wire/sweep_messages.h"

namespace gimbal {

// Does a peer's request to flush. Its reply is OK, with the progress in `result`, or an error.
std::unique_ptr<Procedure> FlushForAPeer(Commands& commands, const SweepRequest& request,
                                         SweepReply& result);

}  // namespace gimbal
