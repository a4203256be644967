# A proxy that was frozen with its clock applied a write twice

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: that of [the floor](../a-floor-under-forgotten-outcomes.md)

A write was applied and its reply lost. The proxy was then frozen for 85 s together with its monotonic clock, as a virtual machine can be. It woke, repeated the write, and overwrote a later one.
That breaks the assumption about clocks, but the documents said that only reads depend on it.

[A write's deadline](bug-a-delayed-repeat-ran-as-a-new-write.md) is set on the client's clock, and each new connection turned it afresh into one on the server's.

The client now compares each reading of a server's clock with the one before, across connections. If the server's has gained over 5 s, a write that began earlier and may have been applied is sent with a deadline that has passed.
`ARepeatIsOutOfTimeIfTheClientsClockHasStoodStill` shows it.

## Owners that have rebooted or are new

A tester then showed the old fault where the slot's owner had rebooted, or was new to the client, during the freeze. By reading, the 2% that is allowed for drift also hid a freeze from a server whose clock was last read over an hour before.
A client that has no earlier reading of that clock cannot tell a freeze from an ordinary failover, but another server can.

`LostTime` now keeps the readings of all servers together, and knows for each since when its clock has kept step with the client's. A reading that is too high, too low, or over four minutes after the one before starts that afresh.
The client reads every server's clock once a minute, when it loads the map. A repeat goes at once to a server that has kept step since the write began, which is the case in an ordinary failover.
At any other server its time is up if some clock has leapt meanwhile. Otherwise it waits for a witness: a server that has kept step from before the write until after the new server's first reading.

`LostReplyTest` shows both cases, and that a repeat still reaches a new server after two crashes.

## What that left

A write waits for a witness only if three servers' clocks were read in the two minutes before it began. With fewer, an ordinary crash could take the only witness, and the client would report an error that is promised to be hidden.
So the fault remains for a write that a client begins in its first round trip, or after it has not been polled for two minutes, or while it reaches fewer than three servers, unless it happens to see a leap first.
`AFrozenClientWithoutWitnessesRepeatsNothingAtANewServer` is expected to fail. Holding such first attempts until three servers have answered would narrow this further, but would delay the first write of every client; we did not build it.

A repeat under the caller's own `ONCE` that waits in the socket of a frozen proxy is a first attempt to that proxy, and can run after its outcome is forgotten.
`tests/known/scripts/frozen_proxy_repeats_under_the_callers_own_name.py` shows it, and is expected to fail. Its proxy has been idle for 30 s, and so reads the server's clock afresh. One that had just written went by its old reading, and answered `UNCERTAIN`.
A server could refuse a repeat that is older than the outcomes which its slot has forgotten. That needs a mark that every copy, pull and file carries, and we did not build it.

## The fix

That mark is now built, as an ordinary record: see [the floor](../a-floor-under-forgotten-outcomes.md). `LostTime`, the witnesses and their tests are gone, and so are the two scripts.
Both scripts passed against the floor before they were removed. `tests/test_clocks.py` and `FrozenClientTest` have their cases.
