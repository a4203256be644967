#pragma once

// What a session must know of a request to relay it.

#include "command/table.h"
#include "gateway/key_order.h"
#include "gateway/relayed_request.h"

namespace gimbal::gateway {

bool IsMGet(Args args);

// Returns false if the request may touch keys that it does not name. A script is trusted to name
// those whose order matters, or no two scripts of a connection could be in flight at once.
bool NamesItsKeys(const Command& command);

void AddKeys(const Command& command, Args args, RelayedRequest& request, KeyOrder& order);

// Whether the client has named the write, and so may have sent it before, but has not dated it.
bool MayBeARepeat(RelayedRequest::Form form, Args args);

}  // namespace gimbal::gateway
