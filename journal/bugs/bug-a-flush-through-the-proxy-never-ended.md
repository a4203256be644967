# A FLUSHALL through the proxy never ended, and outlived its client

- Row: none
- State: fixed
- Found by: an independent model tester of the proxy and the C++ client
- Cost: a client that closes its sending half gets `UNCERTAIN` if the flush takes over one more timeout

After two crashes among three servers, `FLUSHALL` got no reply and `SCAN` gave one cursor for ever. One flush deleted new writes 20 s after its client had left.

A shard that is cut off leaves a new request 100 ms, which is just what a procedure keeps back for its last round. So the first round was late already, and
`GIMBAL SCAN` answered with an empty page without having tried. Now its first step is always taken, so a reply is progress or an error.
The proxy also never asked whether the client was still there. Now a flush has no time left once the connection is closed, and one timeout after the end of its input:
the proxy cannot tell a client that has hung up from one that waits with its sending half closed.

The tests are the last two of `tests/test_proxy_flush.py`.
