# Keeping etcd small

**Problem.** A full etcd takes no writes, and then no failed server is replaced. 0.3.0 had three ways to get there, or to stall it:

- With disks and 1,897 busy tablets it added 1.65 GiB of history a day, and first compacted a shared etcd after two days. The default quota lasted 29 hours.
- From etcd 3.4.42, 3.5.28 and 3.6.9 only root may compact. The guide advised a user with rights to one prefix, and the refusal was ignored.
- To learn whether etcd was shared, it counted the other keys every 1,000 revisions, on the thread that records failovers. With a million keys, everyone's writes waited 1.2 to 1.5 s.

All figures here are of etcd 3.4.23, on a busy machine.

## Writing less

Nearly all of it was [the notes of each slot's last write](measuring-a-loss.md): 20 bytes a tablet, every 2 s.

| option | result |
|---|---|
| Write them less often, or rounded | Not built. A recovery would accept disks that are further behind. |
| One time for all busy tablets, and no versions | Not built. It would rest on clocks. |
| A chain of differences, each from the last | Not built. By estimate a sixth smaller than the next, with dozens of notes whose order matters. |
| **A base now and then, and one note of differences from it** | 3.5 to 5.6 KB in place of 37. etcd grows by 0.48 GiB a day, over three minutes with one new base. |

The base keeps its old layout, so nothing is migrated. A coordinator of 0.3.0 that takes over during an upgrade sees a base that is up to a few minutes old, until it writes its own some seconds later.

The values are seven times smaller, but etcd grows only 3.4 times more slowly. The beats are 0.09 GiB of that, and fewer would slow a takeover. The gap beyond that is probably etcd's pages of 4 KiB.
Entropy coding might save two fifths of the differences; it was not tried, since the bound below decides what is kept.

## Bounding history by size

A shared etcd's history is freed in spans: when one is complete, all before it is compacted. A span now ends after a day, or once this cluster has written a sixteenth of the quota or a quarter
of the free space. Compacting whenever etcd is half full was dropped: if others' live data fills it, that would take their history again and again, and free nothing.

The quota, the size and the number of keys all come from one `GET /metrics`, which takes 4 ms and needs no rights. The status call has no quota before 3.6. A range with a limit of one is no cheaper than a count, since etcd
counts it anyway. etcd is the cluster's own if it has exactly as many keys as the prefix has, both before and after that call; in any doubt it is treated as shared.
With a million other keys, the other user's slowest write is now 0.03 s, with the cluster and without.

## Refusals

Upkeep has its own thread and connections. A refused compaction, status or `/metrics` is logged once, and stands in `gimbal status` and in a metric until such a call succeeds.
A refused compaction is no alarm while someone else keeps the history within a span, as `--auto-compaction-retention` does.

**Left.** No etcd that demands root was at hand, so the tests put a refusing relay before 3.4.23. The metrics' names and the errors' words were read in etcd's source of December 2026.
If the coordinator may not compact and nobody heeds the warning, a cluster of that size still fills etcd, in four days.

## The rules in 0.4.0

### What etcd must allow

Gimbal uses the JSON gateway of etcd's version 3 API. It is tested with etcd 3.4, and has been run with 3.5; 3.6 has the same gateway, but has not been tried.

| when etcd | do this |
|---|---|
| has authentication on | Give coordinators `--etcd-user` and `--etcd-password-file`, for a user who may read and write the prefix. **Give etcd `--auto-compaction-retention 1h` too**, or that user the root role: from 3.4.42, 3.5.28 and 3.6.9 only root may compact. etcd's gateway refuses client certificates that have a common name; [those in the manual](../docs/installing.md#security) have none. |
| is shared | Give each cluster its own `--etcd-prefix`, none inside another; the default is `gimbal/`. The coordinator reads no other key. |
| refuses to compact, or to give its status or `/metrics` | The log, `gimbal status` and an alert say so, with the remedy. etcd 3.6.0 to 3.6.11 give their status only to root; without it a restored etcd [may go unnoticed](../docs/operations.md#etcd-has-lost-its-data). |
| has under a quarter of its quota left | `gimbal status` and [an alert](../docs/operations.md#gimbaletcdfillsup) say so. |
| is full, or refuses for another reason | No failed server is replaced meanwhile. `gimbal status` and the log give etcd's own words. |
| has its default timeouts | A server that fails during an election can be replaced later than the promised 2 s. The log and an alert report each such election. |

The active coordinator compacts etcd's history. Of an etcd with no other keys it keeps 1,000 to 2,000 revisions. Of a shared one it keeps a day or two,
but less when its own writes of that time would take over an eighth of the quota, or half of the free space. Compaction drops the other users' history too.
