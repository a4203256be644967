# What an import must check

An operator turns Redis off when `gimbal import` exits with 0. It did so after making the expiring fields of hashes permanent, after reading Gimbal itself at an address that the source had announced,
and after storing the value `ha` from a file that was cut short. So we listed every way in which it could see less than its source has.

| how | what it does now |
|---|---|
| Fields expire. | It asks `HPTTL` for each page of a hash. A source that lacks the command is taken to have no such fields, unless its `INFO` counts some. |
| This machine's clock is wrong. | Times to live are added to the target's `TIME`. Absolute deadlines would carry the source's error over instead, and need Redis 7. |
| An announced address leads elsewhere. | Each connection must give the id that `CLUSTER SLOTS` named. The node that the operator named is reached at the operator's address, so one node behind a tunnel just works. |
| The source is the target. | It compares their clusters' tags. |
| Some slots have no owner. | It refuses. |
| The source is a replica that has lost its primary, or has not yet synced. | It refuses. |
| A node of a cluster has no `HELLO`, `CLUSTER` or `INFO`, and passed for a whole Redis. | It asks `EXISTS a b`, which only a cluster refuses. That replaced a chain of guesses from those three commands. |
| `INFO` and `SELECT` are both renamed, and the error passed for the last database. | It refuses. |
| A collection is deleted in mid-scan, which ends its scan early. | It asks for the key's time to live after each page, and drops what it has read. |
| A file ends inside a line, or is empty. | It refuses, before it writes anything unless the file is a pipe. A hand-written file may only lack its last newline, but the two cannot be told apart. |

A file that is cut exactly between two commands cannot be noticed. We thought the same of writes to the source during the import, [wrongly](bugs/bug-an-import-missed-later-writes-and-a-cut-file.md).

## Large collections

`HGETALL` of a million fields held the source up for 120 to 200 ms, so collections are read with `HSCAN` and its like. That gives them in no useful order, and each loaded element then rewrote a page of its own.
Seconds for a million elements, single runs with all processes on three cores of a busy machine:

| | import, as scanned | import, sorted by the hash of the name | restore |
|---|---|---|---|
| a hash | 33 | 5.9 | 5.7, 4.1 |
| a sorted set with random scores | 49 | 37 | 30, 36 |

We had expected the round trip for each part to be the cost, and meant to pipeline them. But a restore makes as many, and was six times as fast. So the import sorts up to 64 MiB of elements at a time.
A sorted set has two trees, and no order suits both. Loading them apart would mend that, but a client could then make a set whose trees disagree.
