# Sizing a cluster from unit costs

[The sizing guide](../docs/sizing.md) advises a machine for a load that no run has reached: 150 M records and 225,000 requests a second on each of 60 servers.
This entry shows how each total follows from a measured unit cost. Most of those were measured before 0.2.0.

## Memory

| | | |
|---|---|---|
| overhead of a record, with 3,000 slots on a server | 32 B | [measured](segments-and-allocation.md) at 10 M records; overwrites of uneven sizes [add up to 13 B](the-cleaner.md#how-much-to-leave-dead) while there is room |
| 150 M records of 252 B | 38 GB | |
| with a share of two lost servers' copies | 46 GB | assumes that they land on only ten servers; the balancer spreads them later |
| so that this is 85% of the budget, which leaves [the cleaner](the-cleaner.md) its room | 54 GB | `--memory 52G` is 56 GB |

From `--memory 1G` up, the rest of the process counts against the budget too: code, buffers, and a few kilobytes for each slot held
(`gimbal_memory_overhead_bytes`). It counts for at most a twelfth, so that clients' buffers cannot crowd the data out. With all 16,384
slots, two threads and a disk it has reached 190 MiB, so only from about 2G is the budget sure to cover it. Under 1G the budget
covers only the data. The operating system, with its socket buffers, comes on top. For the disk, allow [four times `--memory`](../docs/disk.md).

A slot also keeps a descriptor of 64 bytes for each segment of its log. If a pattern of writes leaves it unusually many, they count in `memory_used`, and the
cleaner joins the segments and frees their descriptors.

Memory that a move or a deletion frees leaves `memory_used` at once. The process keeps the pages for another 10 to 20 s, unless the budget needs them, and
then returns them to the system at up to 400 MB/s. A server with no spare core returns them at once.

## A lost zone

At 68%, servers of 1 GiB [lasted for the writes of 34 minutes](charging-for-memory.md) at Kestrel's rate. Large ones have less overhead, and should last about twice as long.

## Cores

A request's cost is mostly its packets', so it depends on how many requests share one. With eight reads to a write, and the
backups' work included:

| measured | CPU for each key | 225,000 a second would use |
|---|---|---|
| [loopback, saturated](epoll-or-io-uring.md), batches of 40 over three servers | 3.6 µs | 0.8 cores |
| [loopback, 50 M records](earlier-runs-at-scale.md#one-servers-share), 225,000 a second on each of three servers, one at a time | 12 to 17 µs | 2.7 to 3.8 cores, measured |
| saturated, one request at a time, in an earlier build | 17 µs | 3.7 cores |
| between machines at 55,000 a second in all, where most requests have to wake a shard; without the tunnel | 27 µs | 6.1 cores |

**Do not count on the first row.** An auction's 40 keys over 60 servers are hardly ever on one shard, unless hash tags put them
there. Four shards only just carry the load, with a p99 of 4.3 ms; five had 0.3 ms. Latency in moves was measured at
about half of saturation, and a real network costs more than loopback: so eight shards. Take twelve on a network that charges for every packet as our
tunnel did, where talking to 60 machines [halved what each could do](earlier-runs-at-scale.md#60-servers). Leave four more
cores for bulk I/O, the disk and the network's interrupts. Without a spare core, bulk data competes with requests,
so [the pace](../docs/moves.md#pace) makes moves much slower. Gimbal's client [fills its packets](fuller-packets.md) when a shard
has a queue, but that needs several requests in flight to it, and a bidder with 3,400 a second over 480 shards has not.

**Pin the shards with `--cpus`** where you can. Unpinned ones share their CPUs with whatever else runs, which slows moves down.
On a virtual machine whose memory is slow to fault in they also keep moved data on small pages, which cost about a tenth of their peak rate.
A server with a spare core of its own does so only for the part of a move that comes faster than huge pages can be faulted in.

A client needs one connection to each server, and a server deals its connections among its threads. So 4,000 bidders make 500 to each of eight shards.
4,000 to a shard [have been run](earlier-runs-at-scale.md#4000-connections), on three shards, at 40,000 requests a second each. They took a shard from about 42% busy to 57%, and doubled its p99, to 0.26 ms;
most of that tail is the clients' own timers, which only loopback charges to the server.

## Network

Four servers sent 24 MB/s in all for 55,000 requests a second: 440 bytes a request, with replication and headers. That makes
0.8 Gbit/s out of each of Kestrel's servers, and less coming in.

The rest of the link is for moves and repairs, which take what requests leave. A lost server's copies are 33 GB of keys and values.
One server pulled 200 MB/s between our machines: three minutes if it had to pull them all, and under half a minute over eight. Among 105 servers, eleven took 36 s for 19 GB.
A move or a drain is [slower on a shard that is nearly full](../docs/moves.md#pace).

## The control plane

With 1,000 servers of one shard the coordinator used up to 0.5 cores and 263 MB, and etcd 0.04 cores. Its work goes by shards and tablets,
and Kestrel has 480 to 720 shards, so three coordinators and five etcd members of two cores each are enough.
