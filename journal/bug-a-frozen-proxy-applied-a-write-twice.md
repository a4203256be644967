# A proxy that was frozen with its clock applied a write twice

- Row: none
- State: partly fixed
- Found by: an independent tester
- Cost: if another machine, which has been up for longer, takes over a server's address, a write that may have been applied elsewhere and is repeated there just then ends as uncertain

A write was applied and its reply lost. The proxy was then frozen for 85 s together with its monotonic clock, as a virtual machine can be. It woke, repeated the write, and overwrote a later one.
That breaks the assumption about clocks, but the documents said that only reads depend on it.

[A write's deadline](bug-a-delayed-repeat-ran-as-a-new-write.md) is set on the client's clock, and each new connection turned it afresh into one on the server's.

The client now compares each reading of a server's clock with the one before, across connections. If the server's has gained over 5 s, a write that began earlier and may have been applied is sent with a deadline that has passed.
`ARepeatIsOutOfTimeIfTheClientsClockHasStoodStill` shows it.

## What is left

A tester then showed the old fault where the slot's owner had rebooted, or was new to the client, during the freeze. By reading, the 2% that is allowed for drift also hides a freeze from a server whose clock was last read over an hour before.
`tests/known/scripts/frozen_proxy_repeats_at_another_server.py` is expected to fail.

A client that has no earlier reading of that clock cannot tell a freeze from an ordinary failover. It could refuse every such repeat, but new clients would then see errors in crashes that are promised to be hidden, to guard against a fault that is outside the assumptions.
A server could refuse a repeat that is older than the outcomes which its slot has forgotten. That needs a mark that every copy, pull and file carries, and we did not build it.
