#pragma once

// How a request is put to the client library, and how its result becomes a reply.

#include <string_view>

#include "command/multi/multi_state.h"
#include "gateway/relayed_request.h"
#include "gimbal/client.h"

namespace gimbal::gateway {

// Returns false if the library has no room for it.
bool SendToCluster(const RelayedRequest& request, Duration timeout, client::Client& cluster,
                   client::Client::Callback done, client::Client::HasRoom has_room);

// In the protocol of `reply`. A request that timed out gets TRYAGAIN, and never nil.
void WriteResult(const RelayedRequest& request, const client::Result& result, Reply& reply);

// Adds the keys of a WATCH, with the stamps in its result, to the connection's transaction.
void NoteWatched(const RelayedRequest& watch, const client::Result& result, MultiState& multi,
                 Reply& reply);

// About how long the reply will be.
size_t ReplyBytesOf(const client::Result& result);

}  // namespace gimbal::gateway
