# Charging for memory

Nine servers of 1 GiB in three zones were 68% full, as our own sizing advised, and lost a zone. Three copies then need 102%. The repair filled the survivors to 89% and stopped, overwrites took the rest,
and from 60 s every write got `OOM`. That was at 30 times Kestrel's rate for each record. All figures here are from a shared machine.

## A repair that cannot end does not begin

The coordinator already told waiting fillers when a repair could not end, but by then they had taken 90%. That word is now in the map that proposes the repair, and the message is gone.
A zone's servers are not found dead in one round, so a reservation that was granted for the first crash is given up again. A server whose fills all fit within 90% still makes them, since it will not be the first to refuse a write.
The estimate now counts each process's overhead, which is up to a twelfth of a small budget.

In the same run nothing was copied, the survivors were 88.1% full after 55 s, and none of 9 million writes failed. That is this change's gain alone, since no server came near its limit.
With `./dev bench zone-loss` none of 7.7 million failed in 60 s, and the first `OOM` came after about 69 s, which stands for 34 minutes.
The cost: all the older data stays at two copies, where half of it got a third before.

## A write is charged for what it adds

An overwrite was charged its whole record. Now the owner subtracts the record that it replaces, if every member has that or has reserved room for it; each `Ack` says from which version on that holds.
The owner looks the old record up only when the write exceeds its allowance, so a roomy server does no more work.

A free overwrite still takes memory for a moment: on the heap until it commits, and as garbage if its size differs. We first meant to bound only the former. But the cleaner's work in a turn is capped, so values that shrink
by a byte could outrun it. One bound now covers both: a tablet may have an eighth of the unused budget uncommitted, and at most 256 KiB. A larger write is charged in full.
On full servers of 128 MiB, all of 50,000 pipelined overwrites of equal size were taken. Values one byte shorter took them to 99.98% of the budget, and 135 of 200,000 got `OOM`.
A named write adds its outcome, so on a full server Gimbal's client and proxy still get `OOM`.

## A granted copy can use all its room

Grants and pulls both stopped at 255/256, but the first ignores garbage and the second does not. A special case let a fill go half as far again, which was not enough: its story failed in 3 seeds of 20.
Grants now stop at 127/128, and the cleaner leaves at most 1/512 while a copy is coming. The special case is gone.

## Donors and fillers that wait for each other

One seed in about 800 of `swarm-collections-memory` never settled. `swarm-crowded-moves` does only what those seeds did, and failed in 6 of 150. The changes were added in this order.
From the second row on the judge was made stricter for the trial, and allowed nothing for what donors hold.

| change | seeds that failed |
|---|---|
| a move with under two complete members reserves at once, by the map's estimate, and may take the room to serve | 3 of 150 |
| the same, with the stricter judge | 6 of 150 |
| new keys no longer count as a part of the donor's copy that has arrived | 4 of 300 |
| the level to which repairs may fill servers counts what donors hold; room is made for such moves too; and a tablet that is stuck is split in place | 0 of 300 |

The three parts of the last row were not tried apart. In the seeds that it mended, fillers lacked as little as 3% of a tablet of which three donors each kept a whole copy.
At first we also split tablets whose donors held nothing, which only delayed a cluster that was 98% full past its bound, in seed 799 of `swarm-memory`.
One seed in 900 of the other swarms passed pieces to and fro between two nearly full servers each second. After a tablet's second epoch without settling, the coordinator now waits 1.75 s.
With everything in place, seed 146 of the first 300 of `swarm-crowded-moves` still did not settle. It was not traced, so the known issue stays.

## Not built

- **One limit that the coordinator puts in the map for each copy.** It would move the same cases to the coordinator, whose figures are older than the server's, and add a change of the map to each.
- **Releasing one donor for each complete member.** It needs each donor's spans in the map. Splitting frees most of the same memory by a path that exists.
- **Charging tombstones.** A full filler would keep its budget, but a deletion could be refused, and we promise that it never is.

## The rules in 0.4.0

### Admitting a write

The owner runs the command against its store and its pending entries, gives the result the next version, and sends it
to the backups at the end of the turn, together with whatever else that turn ordered.

- An entry is **committed** when every member has it, and a tablet **must** have at least three. Until a member knows
  that, the entry is **pending**: it **must** stay outside the store.
- A write that has been ordered **must** get its outcome or `UNCERTAIN`, never a refusal, since the next owner may
  commit it. The next owner tells the earlier members what it inherited, so a planned move causes no error.
- Memory is checked before ordering. An owner may have a small **allowance** uncommitted, which shrinks as its members
  fill. For more it sends a **claim**, and holds the write for the round trip in which they all set the memory aside.
  A write is charged for what it adds: it gets back a record that it replaces, but **must** not if some member has neither that record nor a reservation for it.
  So a full server takes overwrites of the same size, up to 256 KiB at a time for each tablet, and smaller ones as fast as it can clean. Every record counts, ONCE records and tombstones of absent keys too. Deleting a stored key adds nothing, so it is never refused.
  If its ONCE record is larger than the value that goes, a full tablet takes the difference from a small **overdraft**, and
  answers `OOM` when that is spent, until those records have expired. Gimbal's client and gateway send any write that gets `OOM` again without a name, at most once.

### A server's budget

| | | |
|---|---|---|
| overhead of a record, with 3,000 slots on a server | 32 B | [measured](segments-and-allocation.md) at 10 M records; overwrites of uneven sizes [add up to 13 B](the-cleaner.md#how-much-to-leave-dead) while there is room |
| 150 M records of 252 B | 38 GB | |
| with a share of two lost servers' copies | 46 GB | assumes that they land on only ten servers; the balancer spreads them later |
| so that this is 85% of the budget, which leaves [the cleaner](the-cleaner.md) its room | 54 GB | `--memory 52G` is 56 GB |

From `--memory 1G` up, the rest of the process counts against the budget too: code, buffers, and a few kilobytes for each slot held
(`gimbal_memory_overhead_bytes`). It counts for at most a twelfth, so that clients' buffers cannot crowd the data out. With all 16,384
slots, two threads and a disk it has reached 190 MiB, so only from about 2G is the budget sure to cover it. Under 1G the budget
covers only the data. The operating system, with its socket buffers, comes on top. For the disk, allow [four times `--memory`](../docs/operations.md#disks).

A slot also keeps a descriptor of 64 bytes for each segment of its log. If a pattern of writes leaves it unusually many, they count in `memory_used`, and the
cleaner joins the segments and frees their descriptors.

Memory that a move or a deletion frees leaves `memory_used` at once. The process keeps the pages for another 10 to 20 s, unless the budget needs them, and
then returns them to the system at up to 400 MB/s. A server with no spare core returns them at once.

### Losing a zone

`gimbal status` and `gimbal_zones_at_risk` say whether the cluster would survive the loss of each zone. It does if every write is also in another zone, at least three servers and half of all are left,
and those have the memory for three copies within 90%. **With three equal zones, that means using at most 60%.** Spread etcd and the coordinators too; that is not checked.

Over 67%, three copies do not fit on two zones at all. The older data then stays at two copies, and the room goes to new writes, which still have three. They get `OOM` once it is used up.
At 68%, servers of 1 GiB [lasted for the writes of 34 minutes](charging-for-memory.md) at Kestrel's rate. Large ones have less overhead, and should last about twice as long.

### Clients' memory

Everything that a connection makes the server allocate is counted, by capacity: the connection and its TLS session, requests that are
unfinished or waiting (a pipeline that is sent whole before any reply is read, too), unread replies, open transactions, watched keys and what a running `SCAN` has found. All connections together may hold **a sixteenth of
`--memory`** (at least 32 MiB), plus a third of the room that data has not taken. So the limit shrinks as the store fills, and from
`--memory 1G` up the process stays within 1.1 times `--memory`. Allow at least 512M for each thread, since each can pass the limit by one
request and its reply.

| when | the server | counted in |
|---|---|---|
| idle connections take half of a shard's share: about 1 KB each, or 21 KB with TLS | refuses new ones with `ERR max number of clients reached` | `gimbal_clients_refused_total` |
| only the last eighth of `ulimit -n` is left, which is kept for peers, probes and files | the same | a warning in the log |
| the limit is passed | frees spare buffers, and then closes the connections that hold much and have stalled longest, the newer first. A wait for the server is not a stall | `gimbal_clients_evicted_total` |
| the store has filled so far that idle connections take three quarters of the limit | closes the newest | the same |

Kestrel's 32,000 TLS connections to a server take 0.7 GB, and a full server of `--memory 52G` admits 1.7 GB of them.

Writes that await their commit are charged to the room for data, but their copies in the queues to the two backups are not. Those are
bounded by 10 MiB for each tablet and backup, and matter only when large writes meet a slow link on a nearly full server.

To see where the memory is, compare `gimbal_memory_used_bytes` (data), `gimbal_client_connection_bytes` and `gimbal_client_buffer_bytes`
(clients), and `gimbal_memory_overhead_bytes` (all that is not data, clients included, up to a twelfth of the budget).
