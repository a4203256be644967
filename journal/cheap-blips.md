# Cheap blips

**Problem.** Between real machines, three silent links in 90 s set off 81 s of copying, and left one server owning nothing and another 44%.
A member that returns could already [catch up by what changed](coming-back.md), but only while its replacement had a quarter of the tablet to go. On a fast
network the replacement wins that race, and the test for catching up passed only because it throttled the replacement. With no throttle, a silence of 1 s cost a server its
tablets in both of two runs. And a member that did get its seat back never got its ownership back.

| option | |
|---|---|
| wait longer before the verdict | Not chosen: writes need all three members, so the wait is an outage. |
| recall the member even after the repair has settled | Not chosen: the copy has been made by then, and every donor would have to keep its memory in case. |
| **replace it at once, but start the bulk copy 3 s later** | Chosen. The replacement is in the log, so new writes have three copies. |

The older data has two live copies and the absent one for those 3 s. So the wait applies only if two complete members are left, and not if the process is known to have ended.
**The price is that a machine that loses power is repaired 3 s later.**

The map marks such a repair by its `rate_max`, which servers of the previous format ignore in a repair; they copy at once. The coordinator remembers the tablet's earlier members, and
gives the ownership back in the round in which the tablet settles. That memory is not recorded, so a change of coordinator in those seconds leaves the ownership to the balancer.

**Measured** by `tests/faults/test_limping.py` on a busy machine: five servers under a light load, of which one holds 61 MB and is silent for about 0.9 s.
In 16 runs with a cut, 1.4 to 2.0 MB went over the bulk connections, or 2.3 to 3.2%, and each time the layout was as before. That misses our aim of 1%.
A server holds 9,830 slots there, and each is asked about separately, so we expect a smaller share with more data, but have not measured it.

## What was wrong

- *The coordinator ended the wait.* That took a second change of the map, which two existing tests refused, and the repair would never have begun if the coordinator died. Now each filler counts the 3 s itself.
- *Recalling a server that was still ill.* Behind a link of 2 Mbit/s a server was removed, looked well for 300 ms, was recalled, and was removed again 4 ms later. Now its latest round trips must be normal, and a server
  that fails within 5 s of a recall is not waited for.
- *Trusting a closed connection.* The wait was cancelled whenever the absent server had hung up. But a shard that has given up on a connection resets it when the cut heals, which looks the same for 200 ms. In one run of ten,
  18 of 24 tablets were then copied whole. A hang-up now counts only at the moment of the verdict.
- *Asking for normal round trips again before the ownership went back.* The late answers from the silence itself fail that test, so in another of the ten runs the cluster was called healthy with the wrong owners.
