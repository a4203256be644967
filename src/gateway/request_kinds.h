#pragma once

// What a session must know of a request to relay it.

#include "command/table.h"
#include "gateway/relayed_request.h"

namespace gimbal::gateway {

bool IsMGet(Args args);

// Whether the client has named the write, and so may have sent it before, but has not dated it.
bool MayBeARepeat(RelayedRequest::Form form, Args args);

}  // namespace gimbal::gateway
