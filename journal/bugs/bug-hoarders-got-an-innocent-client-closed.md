# Hoarders of watched keys got an innocent client closed

- Row: P8
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: one system call for each stalled connection, when connections have to be closed

When connections hold too much memory, the server closes those that hold much and have made no progress for longest. A crowd that sent costly requests kept an ordinary large request waiting in the run queue,
that wait counted as its stall, and its connection was closed. `test_a_full_server_stays_within_its_memory_and_serves_the_innocent` failed now and then for the same reason.

The time for which a connection waits for the server no longer counts, unless its own replies are unread. Stalls under 50 ms count alike, since one turn with a costly request is nearly that long.
That leaves a tie when everybody waits, in which the largest would go. So the newest busy connection now counts 16 times as much as the oldest: those who brought the shortage pay for it.

We first favoured connections that were more than a second old. The review's client was then still closed 6 times in 15 s, since it connects together with the crowd.

The tests are `TheTimeThatTheServerKeepsAClientWaitingIsNotItsStall` and `ACrowdOfNewcomersGoesBeforeALargerRequestThatHasWaitedAsLong` in `src/shard/client_memory_test.cc`.
A client that connects in the middle of such an attack, and at once holds as much as an attacker, cannot be told from one.

After that the review's script still closed the innocent client 4 to 12 times in 15 s. A trace of the ranking showed why. The crowd also kept the thread from its sockets, and a wait of 200 ms there counted as the client's stall.
So did a turn in which its input was left unread for lack of memory. Neither counts now. `TheTimeThatInputWaitsInItsSocketIsNoStallButATrickleStillIs` tests the first; only the script tests the second. The proxy's connections do not make that allowance.

**The script still fails now and then.** On a machine with a load average of about 140 on 32 cores, the innocent client was never closed in four runs, and once in a fifth. We did not trace that one. A client that itself pauses in the middle of a large request
cannot be told from a hoarder. It was also served only 3 to 5 times in 15 s. `tests/known/test_crowding.py::test_hoarders_of_watches_get_no_other_client_closed` shows it.
That is a race. `ClientMemoryTest.KnownIssueHoardersGoBeforeAClientThatHasStoodStillForAMoment` shows the pause without one, and is expected to fail.
