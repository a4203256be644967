# A client that was forked during a look-up never reached a server

- Row: none
- State: fixed
- Found by: an independent model tester of the proxy and the C++ client
- Cost: `fork()` waits for look-ups that are running: with a silent name server, for the resolver's timeout

A program made a client with a host's name as its seed, polled once, and forked workers. In one start of 50 to 200, some workers never became ready.

Names are looked up on threads of the library's own. The child inherited a lock that `getaddrinfo` held on such a thread, so all its look-ups blocked, the program's own too. Now a `pthread_atfork` handler waits for running look-ups, and keeps new ones out until the fork is over.
A bound on that wait would bring the bug back, and the caller cannot avoid threads that it does not know of.

`test_a_child_that_is_forked_during_a_lookup_reaches_the_cluster` puts a slow lock around `getaddrinfo`, and forks while it is held.
