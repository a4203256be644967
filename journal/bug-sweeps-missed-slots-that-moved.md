# FLUSHALL and SCAN missed a slot that moved between two primaries' turns

- Row: W18
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: for ten minutes after some moves and faults, each node that lost slots fails one sweep, and one on each older connection; `Seal` has two more flags

Every primary said `OK` to `FLUSHALL`, and a slot that had moved meanwhile kept its keys. A scan missed such a slot in the same way. A stock
client asks one primary after another. If a slot goes from B to A after A's turn and before B's, both answer truthfully for what they own.

Only B is still to be asked, so B must fail. `SweepGuard` remembers each loss of slots for ten minutes. The next scan that starts at B gets `ERR`. The next
`FLUSHALL` deletes what B owns, and then says `UNCERTAIN`. Each connection that is older than the loss also gets each error once.

Failing a sweep after every move would punish clients that had none under way. So A's seal, which B gets in every handover, says whether
A has been scanned or flushed in the last ten minutes. If not, and if A has been a primary for that long so that clients know it, the loss is
harmless. If B has had no such seal, because it was paused or A runs format 3, it assumes the worst. A process that starts without slots
assumes that an earlier one at its address had some.

The story `a-slot-moves-to-a-node-that-was-swept` and `test_a_sweep_of_every_primary_fails_if_a_slot_has_slipped_past_it` fail without the fix.

**What remains.** No request says which sweep it belongs to. After the move, B sees the same bytes on a new connection from a client that is
finishing a spoilt sweep as from one that is beginning a sound one. It can fail them all, and then no sweep ever succeeds, or it can stop at some point. So a miss goes
unnoticed in these cases:

- Another sweep has had the error, and this one opens its connection to B only after the move. `test_the_second_of_two_scans_on_new_connections_fails_too` is expected to fail.
- The client answers the error by asking B alone again, or does not load the map again although A is new to it.
- More than ten minutes pass between A's turn and the move, or between the move and B's turn.
- The client adds up `DBSIZE`. Each count is right for its moment, and monitors ask single nodes all the time, so it is not failed.
  `test_the_sum_of_dbsize_misses_no_slot_that_moves_between_two_counts` is expected to fail.

Three other ways were weighed and not built. Failing every sweep at B for a fixed time covers any number of clients, but only sweeps that are shorter
than that time, and it refuses all others meanwhile. If B passed a `FLUSHALL` on to A, a flush of B alone would delete A's keys. If B passed a scan on, later scans
would list the slot twice. The proxy, Gimbal's client, `gimbal backup` and `gimbal flush` go slot by slot, and have none of these faults.
