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

## The finer rules, as of 0.4.0

The manual leaves these out, since a user seldom needs them.

### From a running Redis

`gimbal import --redis HOST:6379` copies the strings, hashes, lists, sets and sorted sets of database 0, with the expiry of keys and fields. It does not follow later writes.

A server with 500,000 keys or more is asked for a snapshot, as by a replica, if it has forked before or its machine has twice its memory. Up to four snapshots at a time wait in `$TMPDIR` or `/var/tmp`.
Any other server is scanned, and so is one that is not allowed `PSYNC` and `TIME`. A collection that changes while it is scanned may arrive as of no one moment.

It exits with 1, and says why, if:

- it left keys out: those of other types or databases, or beyond [the limits](../docs/commands.md);
- the source is migrating a slot, has slots with no owner, disagrees with itself on an owner, or changes a slot's owner meanwhile;
- `INFO` shows that the source was written to meanwhile, unless you give `--keep-existing`. It still copies all that it finds;
- `INFO` shows that the source evicted keys meanwhile. A scan asks for about 1 MiB at a time, and is slow unless it is allowed `MEMORY USAGE`, `STRLEN` and `DUMP`;
- the source takes so long to tell times to live, ten times in a row, that keys would end early. It allows 0.1 s at first, and about 1 s at last;
- another server answers at the address that the source announces for one of its nodes, or the source is the target or a Gimbal proxy;
- the source is a replica that is out of touch with its primary, or stops catching up for 15 s. The import asks the primary how far it has come, with the same login, and waits for that;
- the source is a writable replica at which keys were deleted or expired meanwhile, which look the same there, unless you give `--keep-existing`;
- the source ran commands meanwhile that may have written, unless you give `--keep-existing`: transactions at another Gimbal, or commands that Gimbal lacks at a Redis that does not allow `COMMAND`;
- the source does not allow the commands that would show any of this.

### Commands

It asks about the keys first, and its speed depends on the commands:

| command | how it is sent |
|---|---|
| one that is then sure to succeed: plain forms of `SET`, `MSET`, `DEL`, `EXPIRE`, `HSET`, `RPUSH`, `SADD`, `ZADD`, `INCR`, `HINCRBY`, `PFADD` and their like, of up to 2,048 words and 256 KiB | many in a request, to all servers at once |
| one that only removes | after the writes before it, unless it is next to a write of its own key. Up to 1,024 commands share one wait, but a write to the slot of one of them begins another. So put a `DEL` straight before the write that replaces its key |
| any other, such as `APPEND`, `LTRIM` or a script | no later command is sent until it has succeeded, which takes a round trip |
