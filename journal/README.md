# The journal

The journal has one entry for each key decision. An entry gives the problem and how we knew of it, what was tried, with numbers, and why one option won.
Failures and wrong guesses stay in. Entries describe the code as it was when they were written; [the documentation](../docs/README.md) describes it as it is now.
An entry that a later one replaced says so at its top, and in this index.

Figures come from shared virtual machines unless an entry says otherwise. On those, noise alone can change p99 threefold
between identical runs, so trust ratios within one run more than absolute values.

## Where to start

Read [the founding choices](founding-choices.md) first, and then [how a move chooses its way](choosing-a-way.md). These wrong guesses taught us the most:

- **That polling only during moves was an optimisation.** It compared a polling server with a sleeping one, so moves seemed to lower latency ([an honest benchmark](an-honest-benchmark.md#two-wrong-guesses)).
- **That freeing the source's memory is part of a move.** Those quiet seconds diluted the slow requests until p99 no longer showed them ([the same entry](an-honest-benchmark.md#two-wrong-guesses)).
- **That a move's tail was the extra hop of a priority pull.** A trace found three other causes ([working only when idle](only-when-idle.md)).
- **That fewer bytes in flight would protect a busy CPU.** The core was as busy at 2 MB/s as at 50 ([resting between pulls](resting-between-pulls.md)).
- **That a stopping server should exit in time for its supervisor.** A rolling restart then lost 52% of the keys ([leaving only when no tablet needs it](leaving-with-no-copy-needed.md)).

Older entries use some words that have since changed. A *promise* between servers is now a lease, *grace* and *patience* are timeouts, the *pacer* is part of the
flow controller, and the *scribe* is the disk writer. Their paths under `src/` may have changed too. [The glossary](../docs/glossary.md) has the present words.

## The protocol

| entry | decision or finding |
|---|---|
| [The founding choices](founding-choices.md) | Data moves in one way only, ownership first; backups index what they hold; copying is paced by delay; and the protocol does no I/O. |
| [The new owner drives the handover](the-new-owner-drives-the-handover.md) | The coordinator only proposes new members, which keeps it out of the pause and makes a deposed one harmless. |
| [Versions carry the epoch](versions-carry-the-epoch.md) | The epoch is in a version's high bits, so one comparison orders everything, even after a loss. |
| [Bulk pulls pin nothing](pulls-pin-nothing.md) | A donor keeps no state between pulls, so a retry is the same message again. *Superseded in part.* |
| [A member that comes back](coming-back.md) | Survivors keep tombstones for a while, so a server that was briefly away is sent only what changed. |
| [After a long cut](after-a-long-cut.md) | One slow move led to three bugs, and to the rule that reporting a loss needs a confirmed map. |

## Moving data without slowing requests

| entry | decision or finding |
|---|---|
| [A move chooses its way](choosing-a-way.md) | Ownership goes first unless that would break the bound on p99; then a complete copy serves meanwhile. |
| [One flow controller for migration](one-flow-controller.md) | Each shard limits the rate of copying by its own requests' p99, and the bytes in flight by its links' delay. |
| [One scheduler for a shard](one-scheduler.md) | One class decides when a shard does background work, gathers its output and polls, with no rule that knows of moves. |
| [What the tail of a move was made of, and working only when idle](only-when-idle.md) | A trace of every turn showed that the tail was not the extra hop, and background work was moved to idle turns. *Superseded in part.* |
| [What a miss costs the new owner](the-cost-of-a-miss.md) | Variants that took turns inside one run found what makes a priority pull expensive. *Superseded in part.* |
| [Very many misses](very-many-misses.md) | The queue of wanted keys and the memory for absent keys both got bounds. |
| [Merging without reading](merging-without-reading.md) | Donors send records in the order of the index, so the receiving shard only appends index entries. |
| [Bulk data off the shard](bulk-data-off-the-shard.md) | A donor's shard only lists records, and another thread gathers and sends them. |
| [Gathering log entries on a busy shard](gathering-entries.md) | A busy shard holds log entries briefly, so that replication takes fewer messages. |
| [Bulk work: in slices, or on other threads](slices-or-threads.md) | The system calls and checksums of copying went to a relay thread, which needs a core of its own. *Superseded in part.* |
| [The extra hop, and staying awake](staying-awake.md) | A priority pull hurts more as work than as a round trip, so shards were made to poll during moves. *Superseded in part.* |
| [Crowded machines](crowded-machines.md) | Unpinned servers that shared their CPUs had ten times the p99 in a move, so a shard learned to notice competition. *Superseded in part.* |
| [Pacing](pacing.md) | The first pacer limited the bytes in flight by the round trip of a probe. *Superseded.* |
| [Resting between pulls](resting-between-pulls.md) | A window limits a link's queue but not the use of a CPU, so servers without a spare core rested between pulls. *Superseded.* |

## The store and its memory

| entry | decision or finding |
|---|---|
| [Segments and allocation](segments-and-allocation.md) | Each slot has its own log, in blocks that can move, so freed memory goes back to the kernel in large pieces. |
| [The index of a slot](the-index.md) | Small hash tables, sorted by hash, grow without a stall and list keys in the same order on every copy. |
| [Keyed hashing](keyed-hashing.md) | SipHash with a secret of the cluster stops clients from making keys collide. |
| [The cleaner](the-cleaner.md) | The garbage that is tolerated is in proportion to the memory that is left. |
| [Writing over a record of the same size](writing-in-place.md) | An overwrite of the same size reuses its place, and leaves no garbage. |
| [Faulting pages in, and giving them back](faulting-and-freeing.md) | Huge pages are faster to use but slow to fault in, so another thread prepares them. *Superseded in part.* |
| [A hard memory budget](a-hard-memory-budget.md) | An owner has a small allowance of uncommitted bytes, and must claim memory from its backups for more. *Superseded in part.* |
| [One memory budget](one-memory-budget.md) | Every kind of record, every connection and loading from disk count against one limit. |
| [Reserving room for copies](reserving-room-for-copies.md) | A server reserves the memory for a whole copy before it fetches any, so full clusters do not get stuck. |

## Disks

| entry | decision or finding |
|---|---|
| [One stream on disk, and heirs](one-stream-on-disk.md) | Images of the data go into the log itself, and a server that stopped cleanly takes its old place without copying. |
| [The loader never searches for a frame](never-search-for-a-frame.md) | The loader stops at a file's first damaged frame, because a client's value could pass for the next one. |

## Commands

| entry | decision or finding |
|---|---|
| [Commands run optimistically](commands-run-optimistically.md) | A command that meets a missing key is thrown away and run again, so no command knows that moves exist. |
| [One meter for a request, one budget for a turn](one-meter-one-budget.md) | Every step of a command is charged to a meter, and costly requests wait in a queue of their own. |
| [Collections in pages](collections-in-pages.md) | A large hash, set or sorted set is a B+tree whose pages are ordinary records, so the protocol did not change. |
| [Scripts](scripts.md) | A Lua script is one more command, bounded by estimates and by processor time, and a failed one changes nothing. |
| [Transactions, and WATCH without tombstones](watch-without-tombstones.md) | `EXEC` is one request, and a watched key that is absent is stamped with the epoch and a count of deletions. |
| [SCAN and FLUSHALL are made of ordinary steps](sweeps-are-procedures.md) | Commands that cover many slots run as a series of ordinary requests, so they keep the same rules. |
| [A turn has a limit](a-turn-has-a-limit.md) | The first limit on costly requests used the clock, and estimates for only a few commands. *Superseded.* |

## The speed of a request

| entry | decision or finding |
|---|---|
| [What a request costs before the store](the-cost-of-a-request.md) | A third of the time before the store was the slot's checksum, which now takes four bytes at a step. |
| [The request path](the-request-path.md) | Prefetching a batch's records and sending fewer packets helped; compiler flags did not. |
| [Where a key's time goes](where-a-key-goes.md) | Writes took half of the time in batches, and the cost was in user space, not in messages. |
| [Cheaper writes](cheaper-writes.md) | On sixty servers the cost of a write was mostly waking threads, so three causes of waking were removed. |

## Threads and the network

| entry | decision or finding |
|---|---|
| [The event loop: short turns, and three classes of socket](event-loop.md) | A shard reads urgent peers first, then clients for a short time, and does bulk work last. *Superseded in part.* |
| [epoll or io_uring](epoll-or-io-uring.md) | io_uring was built, tied with epoll, and was removed. |
| [4,000 connections: whose tail is it?](many-connections.md) | The longer tail with many connections came from the clients' TCP timers on loopback, so the server was left alone. |
| [Give up early, and try afresh](give-up-early-and-redial.md) | Connections and calls to etcd are abandoned quickly, because their own recovery would use up the 2 s. |
| [Long messages go in pieces](long-messages.md) | Pings overtake large writes on the same connection, so a slow link is not taken for a broken one. |
| [Who may connect](who-may-connect.md) | TLS is a filter on bytes that does no I/O, and servers prove a shared secret with or without it. |

## Detecting failures

| entry | decision or finding |
|---|---|
| [One failure detector, which also sees limping](one-failure-detector.md) | Pure functions turn evidence into one of four states of the network, and into verdicts on silent and slow servers. |
| [A server is down when two witnesses agree](who-is-down.md) | A server is down only when a peer and the coordinator have both lost it. *Superseded in part.* |
| [Sitting out silences](sitting-out-silences.md) | The coordinator waits longer only when there is evidence that the network is at fault. *Superseded.* |
| [Cheap blips](cheap-blips.md) | A silent server is replaced at once, but the copying starts 3 s later, in case it returns. |
| [One key elects the coordinator and fences it](one-head-key.md) | One key in etcd elects the active coordinator, fences the old one, and stops late transactions. |
| [Failing over thousands of tablets](thousands-of-tablets.md) | Five quadratic searches made a failover take up to a minute; it now takes under a second. |

## Placing, balancing and leaving

| entry | decision or finding |
|---|---|
| [Few peers for each shard, many for each server](few-peers-for-each-shard.md) | A shard shares tablets with only four others, but each shard of a server with different ones, so repairs are spread widely. |
| [Balancing shards by their busy time](balancing-by-busy-time.md) | The balancer counts the work of backups too, and learns each shard's speed from the time that it is busy. |
| [Balancing without oscillation](balancing.md) | Load is known for each slot, so every step is known to help before it is taken, and the steps come to an end. *Superseded in part.* |
| [Why growing was not invisible](growing-and-draining.md) | The spike when a cluster grew came mostly from clients opening connections, and from servers without a spare core. |
| [A server leaves only when no tablet needs it](leaving-with-no-copy-needed.md) | A rolling restart lost half of the keys, so a server now stays for as long as its copies are needed. |
| [Leaving is an early repair](leaving-is-an-early-repair.md) | On SIGTERM the coordinator starts the repair that the server's death would cause, while the server still answers. *Superseded in part.* |

## Clients and the proxy

| entry | decision or finding |
|---|---|
| [One node, two roles](one-node-two-roles.md) | Each shard has a second address for its role as a backup, so that stock clients find every key once. |
| [One connection to a server](one-connection-to-a-server.md) | Gimbal's client reaches all of a server's shards over one connection, and any thread may read any slot. |
| [The client chooses among the copies](choosing-among-copies.md) | A batch of reads goes to few and quick servers, among each key's three copies. |
| [The client reads around trouble](client-reads-around-trouble.md) | The client sends late reads to a second copy, within a budget, and avoids an owner that is still filling. *Superseded in part.* |
| [Fuller packets](fuller-packets.md) | The client holds requests for a server that already has a queue, and sends them together. |
| [Late auctions after a fault](late-auctions-after-a-fault.md) | Most late auctions were the test machine's fault; the rest came from loading whole maps, so only changes are sent. |
| [The proxy](the-proxy.md) | `ONCE` became a prefix for any write, so that a proxy can repeat every command safely. |
| [Fair shares in the proxy](fair-shares-in-the-proxy.md) | Large requests use a second connection and take turns, so a crowd cannot delay a small request. |
| [Following a live Redis](following-redis.md) | The import uses the replication stream only to learn which keys changed, so every failure is mended by copying again. |

## Testing

| entry | decision or finding |
|---|---|
| [The history checker](history-checker.md) | One search for each key, with four exact shortcuts, checks linearizability even with many writes of unknown outcome. |
| [What the simulator found](what-the-simulator-found.md) | This lists the bugs that random seeds found, each of which is kept as a story. |
| [Checking invariants in the simulator](invariants-in-the-simulator.md) | States became types, and the simulator checks a sample of the invariants after every turn. |
| [Where long outages come from](long-outages.md) | Two results near the limit of 2 s were traced, and the simulator now measures every outage. |
| [Earlier checks of the promises](earlier-checks.md) | This records each independent check of the promises, with what failed and what was done. |

## Measuring and watching

| entry | decision or finding |
|---|---|
| [An honest benchmark for moves](an-honest-benchmark.md) | The move benchmark was too kind in two ways, and got stricter rules and sham moves as controls. |
| [Earlier measurements](earlier-measurements.md) | The page of results is generated from one run of one commit, and this entry keeps the page that was written by hand. |
| [Measuring a ratio of tails](measuring-a-ratio-of-tails.md) | The load generator's sending threads do nothing else, and it reports its own lateness. |
| [The single bad moves were slow processors](slow-processors.md) | Rare moves with 20 to 40 times the p99 were spells in which a virtual CPU ran slower. |
| [What scale broke](what-scale-broke.md) | The first runs on many machines showed that repairs feed congestion, and that 300 ms of silence is common there. |
| [Rehearsing the full size](rehearsing-full-size.md) | The experiment with 3 billion records was rehearsed on ten machines, at the full density for each server. |
| [The full-size run](the-full-size-run.md) | With 3 billion records the repair met its goals, but replacing slow servers spoiled the move and the drain. |
| [Earlier runs at scale](earlier-runs-at-scale.md) | It keeps the figures of the smaller runs between machines, and of those with 60 and 1,000 servers. |
| [Timing requests without a clock read for each](timing-requests-for-free.md) | Requests are timed once for each turn, so the histograms cost the request path almost nothing. |
| [Counting requests](counting-requests.md) | Errors are counted when a reply is final, and one sample in 128 gives both the time of each command and the hot keys. |
| [The dashboard](the-dashboard.md) | It needs no build step, and looking at it found misleading states that no test would have. |
