# After a fork, parent and child gave different writes the same name

- Row: L16
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a child waits 50 ms before it reconnects to servers that its parent had connections to

A `Client` that was made before a `fork()` had one client id and one counter in both processes. The second write under each name got the
first one's outcome, so it was answered `kOk` and never applied. The two processes also shared their connections and their epoll
descriptor, so each could take the other's replies.

The library now counts forks with `pthread_atfork`. A child draws a new id for its next write. In its first `Poll()` it takes a new epoll
descriptor under the old number, and treats the inherited connections as broken. Requests that were unfinished at the fork keep their
names, so they are applied once even if both processes go on with them.

`AForkedChildHasItsOwnNamesAndConnections` was seen to fail without the fix.
