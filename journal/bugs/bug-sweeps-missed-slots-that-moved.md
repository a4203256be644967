# FLUSHALL and SCAN missed a slot that moved between two primaries' turns

- Row: W18
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a scan may list keys twice after a move; a sweep begins with a round trip to the coordinator

**An address now [covers the slots that it has lost](../sweeps-cover-lost-slots.md)**, and fails no sweep. `tests/commands/test_sweeps.py` shows that. A sum of `DBSIZE`s and a rest of over an hour remain, as limits. The rest of this entry is about the earlier design, whose tests went with it.

Every primary said `OK` to `FLUSHALL`, and a slot that had moved meanwhile kept its keys. A scan missed such a slot in the same way. A stock
client asks one primary after another. If a slot goes from B to A after A's turn and before B's, both answer truthfully for what they own.

Only B is still to be asked, so B must fail. `SweepGuard` remembers each loss of slots for ten minutes. The next scan that starts at B gets `ERR`. The next
`FLUSHALL` deletes what B owns, and then says `UNCERTAIN`. Each connection that is older than the loss also gets each error once.

Failing a sweep after every move would punish clients that had none under way. So A's seal, which B gets in every handover, says whether
A has been scanned or flushed in the last ten minutes. If not, and if A has been a primary for that long so that clients know it, the loss is
harmless. If B has had no such seal, because it was paused or A runs format 3, it assumes the worst. A process that starts without slots
assumes that an earlier one at its address had some.

The story `a-slot-moves-to-a-node-that-was-swept` and `test_a_sweep_of_every_primary_fails_if_a_slot_has_slipped_past_it` fail without the fix.

**Long scans.** A scan of a large cluster takes more than ten minutes, and that is also when the balancer stops waiting for it. The coordinator knows that some shard is being scanned.
Once that has lasted 30 s, with no pause of 10 s, it tells every shard so with `ScansGoOn`. For scans, a shard then counts its ten minutes back from the start of that stretch, until it has heard
no such news for ten minutes. `ANodeThatWasScannedSaysSoUntilAllScansHaveEnded`, `ALossCountsForScansUntilAllHaveEnded` and `EveryServerHearsOfALongScan` test the parts.
A story of that length is more than the simulator allows. By hand, on real processes, a scan that reached the giver 615 s after the move got the error, and got none before the change.
[A restart of the cluster](bug-sweeps-failed-once-for-each-shard-after-a-restart.md) hides no loss either.

**Sweeps from several machines.** At first each loss failed only one sweep on a new connection, so of two that overlapped, the second missed the slot. But a sweep stays on one machine.
B now remembers which client addresses have had the error, up to 4,096 of them, and gives it once to each. A job that gets a new address for each try fails until the ten minutes are over, [which they never are while the cluster is scanned](bug-scans-from-new-addresses-keep-failing.md).
`EachHostIsWarnedOnce` and `test_the_second_of_two_scans_fails_too_if_it_comes_from_another_host` fail without this.

**Why the rest cannot be mended.** No request says which sweep it belongs to. Take two histories. In the first, a client asks A, the slot moves, and at some later time the client connects to B and asks it.
In the second, the client that asked A has given up, and the one that connects to B is another at the same address, which will ask A next. Every server gets the same bytes at the same times in both, so B must give the same answer.
If that is a success without the slot, the first sweep is wrong. If it includes the slot, the second sweep counts it twice, and a flush of B alone deletes A's keys. If it is an error, the second sweep fails.
This holds however many errors B has given, and however long ago the move was. So B either fails every sweep for ever or can miss one. It misses one in these cases:

- Another sweep from the same address has had the error, and this one opens its connection to B only after the move. `test_the_second_of_two_scans_on_new_connections_fails_too` is expected to fail.
- The client answers the error by asking B alone again, or does not load the map again although A is new to it.
- Ten minutes pass in which the coordinator sees no steady scanning, or a round of `FLUSHALL` takes that long. `ASweepThatWasHeldUpForTenMinutesIsWarned` is expected to fail.
  Never forgetting would mend this case, but a nightly sweep would then fail at every node that the balancer had relieved since the night before.
- The client adds up `DBSIZE`. Each count is right for its moment. One error for each loss would not help here: monitors ask single nodes all the time, and would take it before the sum does.
  The sum can also be too high, if B is asked first. `test_the_sum_of_dbsize_misses_no_slot_that_moves_between_two_counts` is expected to fail.

Three other ways were weighed and not built. Failing every sweep at B for a fixed time covers any number of clients, but only sweeps that are shorter
than that time, and it refuses all others meanwhile. If B passed a `FLUSHALL` on to A, a flush of B alone would delete A's keys. If B passed a scan on, later scans
would list the slot twice. The proxy, Gimbal's client, `gimbal backup` and `gimbal flush` go slot by slot, and have none of these faults.
