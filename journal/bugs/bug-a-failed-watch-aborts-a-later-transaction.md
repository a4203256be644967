# A failed WATCH aborts a later transaction on its connection

- Row: none
- State: partly fixed
- Found by: an independent model tester
- Cost: a `WATCH` no longer says that its slot is in trouble; the next read does

When `WATCH` gets `TRYAGAIN` in a slow failover, redis-py takes it that nothing is watched, and puts the connection back in its pool with no `UNWATCH`. The next `EXEC` on that connection got nil and was not run, though it watched nothing.

The nil is deliberate. A client that has sent `WATCH`, `MULTI` and `EXEC` together, or that goes on after the error, would otherwise run its transaction unguarded and overwrite another client's write. The server sees the same commands from
such a client as from the pool's next user.

The first fix noted the slot of the failed `WATCH`, and ran an unwatched transaction of any other slot. In the same slot the two clients cannot be told apart, and this stayed open as C4.

## The fix

They need not be told apart if the client knows that it has a watch. A `WATCH` that would get `TRYAGAIN` now gets `OK`, and counts as one whose key has changed. Its client then ends it, with an `EXEC` that gets nil or with `UNWATCH`.
Nil was already the answer to a watched `EXEC` that cannot run. `EndFailedWatch` does this for the server and the proxy.

Only a request that is itself wrong still gets an error. The next `EXEC` in its slot then gets `EXECABORT`, which says why.

The tests are `test_a_failed_watch_aborts_no_later_transaction` and `AWatchThatTimesOutStopsOnlyItsOwnTransaction`.

## What is left

Taking a `WATCH` in a lost slot [made clients spin](bug-a-watch-hid-a-lost-slot.md), so it gets `CLUSTERDOWN`, and the bug remains there. `watch_in_a_lost_slot_aborts_a_later_transaction.py` shows it.
6ab40475 took that `WATCH` too, and gave its `EXEC` an `EXECABORT` that named the loss. It worked, and was undone: an `EXEC` that cannot run after a `WATCH` is promised nil.
With nil, a `WATCH` that gets `OK` makes clients spin, and one that gets an error leaves a watch that the library does not know of. Not keeping that watch would let a pipelined `EXEC` run unwatched. So each way gives something up.
