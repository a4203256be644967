#pragma once

// Some libraries send a transaction on another connection than its WATCH, and do not tell their
// callers. It then looks like one that was never watched, so only the WATCH can be refused. See
// journal/watches-that-libraries-lose.md.

#include <string_view>

#include "command/command.h"

namespace gimbal {

// For each of a connection's requests, until it has an `opening`.
void NoteOpening(const Command& command, Args args, ClientState& client);

// The error for this client's WATCH. It is empty if the client may watch.
std::string_view RefusalOfWatch(const ClientState& client);

// For a request that has failed its checks. If it is a WATCH, its EXEC may be on the way.
void NoteBadRequest(Args args, MultiState& multi);

}  // namespace gimbal
