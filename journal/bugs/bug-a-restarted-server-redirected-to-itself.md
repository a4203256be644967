# A restarted server redirected clients to itself

- Row: P12
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

A server that crashed and was started again at once answered `MOVED` with its own address until its last incarnation was declared down. A stock client used up its redirections in milliseconds, and failed.

An owner that has this server's address and another identity must be dead. So the request is now held, as for any dead owner. The test is in `src/shard/redirects_test.cc`.
