#pragma once

namespace gimbal::client {

// Whether the other end's kernel has ignored so many tries that a new connection would get through
// sooner: TCP doubles its waits, and knows nothing of a host that has a new address. A server that
// is only paused or busy does not count, since its kernel answers. If so, closing the socket
// discards what it has not delivered.
bool GiveUpIfPathIsDead(int socket);

}  // namespace gimbal::client
