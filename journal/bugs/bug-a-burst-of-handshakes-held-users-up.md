# A burst of TLS handshakes held connected users up

- Row: none
- State: fixed
- Found by: a new test, of a burst that earlier checks had been eased to avoid
- Cost: one more descriptor for each event loop, and a few more system calls for each TLS connection; not measured

When 1,700 clients sent their TLS hellos to one shard at once, a client that was already connected waited 5.0 to 5.1 s for a write, in four runs of four on a crowded machine.
At most one of the crowd got in before its 5 s were over.

The event loop served descriptors in the order in which they became ready. So a request waited for every hello before it, and so did the second message of each handshake.

A connection that has not had its hello answered now waits in a second poller, which is one descriptor of the first. Each round serves four of those, or as many as it serves of others.
Once its hello is answered a connection is an ordinary one, so that those who came first get in. The proxy does the same.

`tests/test_tls_burst.py` failed without the fix, and the slowest write now takes about 0.25 s on the same machine. `EventLoopTest` has two new cases for the order.
A tester found that a second hello, which a client sends if its first offers no key that the server takes, is served as an ordinary request. With 4,000 of those held back and sent at once, a user waited 1.3 to 2.04 s.
That takes an attacker, and [the manual](../../docs/installing.md#security) does not promise to withstand a determined flood.

A first version kept a connection in the second queue until its handshake was over. Users were then served, but still none of the crowd got in.

That queue has since given way to [threads for handshakes](../handshakes-off-the-shards.md).
