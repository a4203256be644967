# A machine that a cut leaves alone does not know the time

- Row: none
- State: open
- Found by: an independent model tester of the fix of J3
- Cost: none

The link between two machines was broken, and the third lost power. Each tablet went to one machine and was shown as `ok`. A plain `SET` worked, but `SET EX` and every write through the proxy failed until the fault had ended. On two machines the cut alone does that, after 5 s.

`ClusterClock::Vote` needs a vote from another machine while the shard has a peer on one. The peers across the cut stay peers, and their readings expire.

| option | |
|---|---|
| Leave silent peers out | One wrong clock would delete keys while a second machine is up. Not built. |
| Keep the last readings for as long as the cut lasts | Their bounds widen by 2% of that time, and a wrong clock [gains as much](bug-a-wrong-clock-gained-from-a-broken-link.md). A stall or a restart loses them. Not built. |
| Let the coordinator vote | Built in 428565f8, and undone. The other machine stays listed as up only if a coordinator hears both sides, so there nearly always is one, and on a third machine. |

The coordinator's answer to a check of the map carried its wall time, unless the two had the same `--host`. It voted while the shard had a peer on another machine and heard none. The writes then went on.

An independent model tester showed that it deleted live keys, with no link cut. The coordinator ran on a machine whose clock was an hour ahead, under another spelling of its `--host`. A stall of 0.25 s made a server forget its readings, and the coordinator answered before any far peer, so two votes agreed on the wrong time.
That is worse than refused writes. Untried: letting it vote only after 5 s of silence, and telling machines apart by their boot ids.

With no coordinator on another machine either, no fix is possible. A server that has restarted since the cut sees the same whether its machine's clock is right or an hour behind, and in the second case any deadline that it sets ends the key an hour early.

`tests/open/scripts/cut_between_the_last_two_machines_stops_timed_writes.py` shows the bug.
