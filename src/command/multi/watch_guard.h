#pragma once

// Some libraries send a transaction on another connection than its WATCH, and do not tell their
// callers. It then looks like one that was never watched, so only the WATCH can be refused. See
// journal/watches-that-libraries-lose.md.

#include <string_view>

#include "command/command.h"

namespace gimbal {

// The error for this client's WATCH. It is empty if the client may watch.
std::string_view RefusalOfWatch(const ClientState& client);

// Whether the WATCH may be ruby-redis's, which keeps its connection until it is redirected.
bool MayFollowMoved(Args watch, const ClientState& client);

// For a WATCH that has no stamps, and an error in `reply`. Its EXEC may be on the way, and must not
// run. If it has only timed out, the WATCH is taken, as one whose key has changed: a client that
// got the error would not UNWATCH, and would leave that EXEC's failure to the connection's next
// user.
void EndFailedWatch(Slot slot, MultiState& multi, Reply& reply);

// For a request that has failed its checks. If it is a WATCH, its EXEC may be on the way.
void NoteBadRequest(Args args, MultiState& multi);

}  // namespace gimbal
