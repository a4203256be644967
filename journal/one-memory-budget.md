# One memory budget

**The problem.** `--memory` bounded only records that passed admission. Four attacks on real processes got around it:

| attack | before | after |
|---|---|---|
| transactions with one deletion and 20,000 `ONCE` records, at `--memory 64M` | all three members aborted | `OOM` at 59 MiB |
| 400 idle connections, each one byte past an 8 MB request, at `--memory 1G` | 3,092 MiB resident | 36 MiB |
| a read-only user hoards unfinished requests | 20 of 20 of another user's 300 kB `SET`s failed | 0 of 20 |
| `gimbal recover` with one slot of 54% of `--memory` | never ended | ends, at 139 of 256 MiB |

## Writes

"Deletes something and stores no user's record" was taken to mean "adds nothing". Now every entry states the most that it can add. A
tombstone is free only where it replaces a record, and only the value counts as freed, since a filler keeps its tombstones.

That alone would refuse `DELV ... ONCE` of a tiny key on a full server for ever, because the `ONCE` record is the larger. Letting one
such record through for each deleted key is not safe either: in the simulator a server of 8 MiB was over its budget after 4,800 of them. So
each tablet has a small overdraft, which is renewed when its members have room again.

## Connections

Each connection has one account (`shard/client_memory`), by capacity. It replaces a budget of 256 MiB a shard for buffers, counted by size,
and another for transactions, whose hoarders got other clients refused.

**How large a limit?** A sixteenth of the budget is what a full server can spare within 1.1 times. But a fixed sixteenth would close
ordinary clients of a small, empty server, and a reservation would let a read-only user cause `OOM`. So clients may also borrow a
third of the unused room, and lose it as the store fills.

**Whom to close?** The test fills a server of 1 GiB, attacks it in ten ways, and has an innocent client send 1 MiB meanwhile.

| rule | outcome |
|---|---|
| the largest | not built: a crowd of small hoarders would get every ordinary large request closed |
| bytes times the time busy | closed the innocent client, beside 800 hoarders of 200 kB |
| bytes times its square | the same. The guess that hoarders are older was wrong: they were arriving in the same turns |
| bytes times the square of the time since it last moved 16 KiB | kept |

**The allocator counts too.** With exact accounts the peak was still 1.100 times `--memory`. jemalloc keeps freed pages for a second, and
purging it whenever buffers have been freed and the process is 5% over its budget brought that to 1.082.

OpenSSL does not tell what a session holds, so that is estimated from above. An idle TLS connection measured 20 KB. Thirteen bytes that
announce a large ClientHello cost 143 KB, with no credentials and on the bulk port too, so unproven peers are now limited in number.

## Loading and recovery

A server whose files do not fit refuses to start. Starting empty would have been automatic, but after a shutdown with less memory everywhere
it would turn a typing error into an outage with every file set aside. For the limit to be safe, a load must not need more than the server held:
it no longer builds a second image of a copy that it already follows, nor restores expired `ONCE` records.

In a recovery, keeping a loaded copy in place mends only the member with the best disk. The others are a few writes behind, and cannot
learn the deletions, so they free their copy when it is in the way, but only once another server has shown a complete one that goes further.
Without that condition the simulator lost data in 4 runs of 12. At first both members that were behind could do so at once. A story that counts complete
copies showed that only one was left then, in memory or on disk, so one more lost disk would have taken the whole slot. Now each waits until the members before it are complete.

Two things came out of the simulator. While servers returned one by one, repair proposed members that held nothing, and the recovery kept them;
it now prefers the servers with the disks. And keeping the copy is wrong when the map is rebuilt, since the new cluster has another hash secret.
That case still copies each slot.

## What a second reading found

Someone who had not written the budget attacked it from the code. All figures are for the owner at `--memory 256M`.

| attack | cause | before | after |
|---|---|---|---|
| 4,000 connections each send `GIMBAL DIGEST 0 16383` to an empty server | a command that runs in rounds kept its results outside every account | 644 MiB | 180 MiB |
| 200 transactions read 7 MiB and then wait for room to write, on a nearly full server of 279 MiB | a discarded reply was counted by its size, which was 0 | 418 MiB | 326 MiB |
| 1,500 connections ask a full server for 7 MiB and read nothing | each turn began with one such reply, which passed the limit, so no turn read new input | another client waited 1.51 s | 35 ms |

`Procedure::MemoryBytes()` has no default, so that a new command of that kind cannot forget it.

File descriptors are a budget too. With `ulimit -n` at 1,024, idle clients took them all, and the server could no longer open its files. The
highest eighth is now kept from clients. The kernel gives out the lowest free number, so a connection's own number says whether it may stay, and nothing
has to be counted across threads.
