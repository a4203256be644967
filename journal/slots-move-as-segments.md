# Slots move as segments

**Problem.** A move of 9.9 GB took 30 s on one machine, and for 75% of that it waited for a timer. The timer, and a gentle share of the shards' time, were there to hide
271 ms of the shards' work for each GB: the donor listed every record, and the filler indexed every record. With both removed, that path ran at 1.3 to 1.5 GB/s at 60% busy,
but at 491 MB/s at 90%, and read 1.29 to 1.54 times the p99. A throwaway prototype that shipped raw segments cost the shards 2 ms a GB, and ran at 1.4 to 2.1 GB/s.
It had no authentication, no faults and no TLS, and with the cleaner running it gave 1,135 wrong answers.

## Options

| | for | against |
|---|---|---|
| Raw segments on connections of their own, received in place, as in the prototype | no copy in user space | A second transport, which TLS copies anyway. Garbage travels, and takes the filler's memory. The whole slot stays pinned, with its cleaner stopped, for as long as the slowest link takes. |
| **The relay sifts listed segments, and the filler builds a private store** | Pulls, cursors, timeouts, caps, checksums and TLS stay as they are. So do the bytes on the wire, and format 7 works in both directions. | Two copies at the filler, 80 ms a GB. |

The second was built. Its two halves are independent: any sweep can feed a builder, and a sweep of segments can be merged.

**The donor** sweeps along the log, which was always safe against the cleaner, since what that moves goes to the end. It lists whole segments unread, and pins them only until the relay has copied them.

- A record that died between listing and copying would be left out, and if the cleaner had moved it past the sweep's end it was lost. That was the prototype's bug. Now pinned bytes never change:
  the mark is noted, and made later. `store.marks_pinned_records` switches that off.
- Each segment knows its oldest version, so a sweep passes over those that have only later writes.
- The cleaner can still lengthen a slow sweep for ever. Holding it back needs state at the donor, and a limit for the garbage, beyond which the problem is back.
  Instead the filler counts, and at one and a half times the slot's records begins again by hash.

**The filler** keeps what arrives in a `SlotBuilder`, whose result is exactly what merging would have given. So it can also be finished early, when memory gets short, and the sweep go on by merging.
At first it was dropped then, and a capped move of a large slot lost its race with its own tombstones.

- The index is laid out on the heap from hashes alone, and the shard copies the tables in, for 6 ms a GB. That work shares no memory with the store, so it can be abandoned at any moment.
  Equal and crowded hashes are left over for the shard's ordinary insertion, so there is no quadratic case.
- The newer keys are merged by a sweep of the old store, which forbids writes in place behind it. Each slice also covers twice what was written since the last, so it ends for any hot slot.
- Cursors of the old store lie before all of the new one. Otherwise a member that was itself giving the slot away would skip its first records.

## What each change gave

Moves of 5 GB in 16 waves, ownership first, between two of six servers on a quiet machine of 32 cores (AMD EPYC), over loopback, without disks. Each server had two pinned shards and a spare core.
Sixteen stock clients ran auctions of 40. A ratio is the worst of four p99s over those at rest. **These are single moves, and two rests differed by up to 1.3 at 60% busy and 1.5 at 90%.**

| | MB/s at 60% busy | ratios | MB/s at 90% | ratios |
|---|---|---|---|---|
| segments, with no timer or gentle share | 937 to 1,351 | 1.31 to 1.50 | 760 to 1,182 | 1.50 to 2.04 |
| the same with no compaction at all | 1,221; 1,273 | 1.31, 1.36 | | |
| compaction after the last wave; a quarter of the probes; a quicker index | 1,251 to 1,345 | 1.14 to 1.38 | | |
| and 512 KB read at a time, for 64 | 1,384; 1,429 | 1.17, 1.96 (1.2% stolen) | 1,204; 1,454 | 1.31, 1.39 |
| chunks of 128 or 512 KB, for 256 | 1,330 to 1,435 | 1.23 to 1.36 | | |
| a window of 1 MB, for 4 | | | 596; 945 | 1.43, 1.26 |
| the first move, into memory that was never touched | **270** | 1.09 | | |
| the same to a server that has stood by for 40 s | **1,278** | 1.23 | | |

The three changes of the third row were measured only together. By itself the index went from 112 to 83 ms a GB, when its entries were dealt into one array by their top bits. Prefetching there gained nothing.

**Memory.** On a virtual machine a page that was never touched costs its thread 2.9 s a GB, so no work during a move can hide it. A server that joins a running cluster with `--cpus` now faults
45% of its budget in while it waits. Doing so on every server would end the rule that resident memory follows the data.

## The result

The figures of e5de606e, for 9.9 GB: 1,240, 1,476 and 1,542 MB/s at 59% busy, with ratios of 1.22, 1.35 and 1.20; and 1,189, 1,335 and 1,190 MB/s at 89%, with 1.49, 1.47 and 2.11.
The goal was 1,500 MB/s within 1.2. At 89% the worst figure was always that of whole auctions, and all requests read 1.18 to 1.42. The same series for 0.3.0 outlasted its time limit, so its 321 MB/s is from an earlier one.

A drain of 2.8 GB took 1.1 s, where 0.3.0 took 4.7, but read 2.27 for 1.11; a second read 1.85. The prototype's drains read the same when all tablets began together.
Our guess, which is not measured, is the handovers, which the timer had kept apart and which now fall into one second. A repair was already near this speed, and gained a tenth.

| | took | the limit | half; 90%; the last | computing and waiting |
|---|---|---|---|---|
| 9.9 GB at 59% busy | 6.4 to 8.0 s | 4.1 s | one target | its relay computed all the time |
| 9.9 GB at 89% busy | 7.4 to 8.3 s | 4.1 s | one target | not sampled apart |
| a drain of 2.8 GB | 1.1 s | about 0.25 s | not measured | not measured |

The limit is the bytes over one bare stream for each server at the narrower end. That stream, of 2.4 GB/s, was measured on such a machine earlier, and not in this series. The moves' times are their bytes over their rates.

## What binds

The target's relay is busy all the time, at 650 to 740 ms a GB. On a busy machine a profile gave, in ms a GB: the kernel 200, checking and hashing 105, the index 130 (since cut by a quarter), copies 95, and the checksum 23.
The target's shards spent about 50, of which probes were 10.

## Left

[The tail of a fast move](the-tail-of-a-fast-move.md) goes on from here, with the relay, the drain and the disks.

- The first move to a server that already holds data is still bound by cold memory.
- While a slot is built, none of it can be read, and an interrupted sweep keeps nothing. That matters only for slots of gigabytes.

## The rules in 0.4.0

### Filling

A **copy** of a slot has the outcome of every write after `since`, up to `through`. It is complete when `since` is 0. It **must** have no later write.
With disks, a new copy's `since` is the commit point of its slot's last write, which the handover brings. An inherited entry's own version **must** not stand for that, since a member of its epoch may lack it.
The same holds for what `WAITAOF` asks the disks about, and that question **must** change no copy.

- A donor's copy **must** reach the filler's `since`. It may apply its pending entries to get there, but **must** have been
  installed in that commit point's epoch or a later one; otherwise it may hold abandoned entries.
- The higher version wins, so records may come twice and in any order. A copy **must** keep deletions as tombstones while it is
  incomplete, and **must** drop replies that come after it is complete.
- "Not here yet" **must** never be taken for "absent". A command that reads a missing key, or a missing `ONCE` record, is run again after
  a **priority pull**. A donor without the key answers with its own `since`: 0 means absent, and otherwise the filler **must** ask
  further back. A plain `SET` reads nothing, and so waits for nothing. Nor does a `ONCE` request whose client
  knew, before its first attempt, that the log had passed the copy's `since`. A record that is pulled for one read may be shown to it without
  being stored, but only where the copy is still incomplete and has nothing of that key; it is stored if it is missed again.
  The same holds for a key that a donor says is absent. That goes into a cache of bounded size and age, and never into the copy.
- A bulk pull sweeps the donor's copy of a slot, and the filler then takes the donor's `since`. The sweep goes along the log to its end, where the cleaner puts what it moves, and where an incomplete copy puts what it gains.
  An incomplete copy **must** be swept so. The sweep leaves out
  versions after the filler's own `since`, which the log brings. So the filler **must** not take the sweep as ended until it has
  applied its log as far as the donor had; a removed member never gets that far.
  - Another thread reads the segments that the donor has listed. It **must** see them as they were then, so a record that dies meanwhile gets its mark later.
  - A whole, complete copy is **built** apart from the filler's copy, which goes on serving. Last, the copy's own records and tombstones are merged over it, in slices that **must** miss no write, and it takes their place.
      A sweep that another filler is making of this copy **must** then begin again. What was built is dropped if its own sweep is.
  - A server with under a sixteenth of its memory to spare merges the records as they come. It gets them in the order of the donor's index, which is cheapest for that, as does a filler whose sweep the cleaner has lengthened by half.
- A server that rejoins after missing a write of a slot **must** start an empty copy of it. The old one stays, as a separate donor, until the new copy of that slot is complete.
- The **lineage** is the list of removed members. They **must** keep their copies until the map says that an epoch has
  *settled*: it started, and every member reported complete.
- If no live copy continues the chain, and no holder is away for a planned restart, the slot answers `CLUSTERDOWN` until one returns or an operator accepts the loss. It
  **must** not guess, and to say so is a read of the map: the active coordinator **must** have confirmed that the shard's map was the latest in etcd, within the last 400 ms and
  after the last donor refused. Copies that come back from a disk have rules of their own: [the manual](../docs/operations.md#disks).

So every acknowledged write is on three servers throughout a move: older ones on the donors, newer ones on the members.

### Pulls that wait

A bulk pull is given up after four times the waits that the filler has lately seen at that donor, between 0.3 and 5 s. The sweep then goes on from its cursor, unless the donor is down, has been silent for 1 s, or has sent no chunk for 10 s.
A filler has in flight about what came in the last 0.2 s, from 16 KiB to 4 MiB; the donor [paces](pace-by-spare-time.md#pace) it.
The answer to a priority pull counts even if it comes after the pull was given up.

### One move, file by file

`gimbal move 0-99 --to T`, of slots that S owns with backups B1 and B2. This is ownership first, the first of [three ways](../docs/operations.md#moves).

```
coordinator          T (new owner)              S, B1, B2               a client
     |--- the map ------->|                         |                       |
     |                    |--- Seal --------------->|  requests are held    |
     |                    |<-- Sealed, with logs ---|                       |
     |                    |--- Install (B1, B2) --->|  S: MOVED ----------->|
     |                    |<-- Ack -----------------|                       |
     |<-- "started" ------|<------------------------------------- GET k ----|
     |                    |<-> KeyPull k ---------->|                       |
     |                    |-------------------------------------- value --->|
     |                    |<=> SlotPull, paced ====>|                       |
     |<-- "complete" -----|                         |                       |
     |--- the map: settled ------------------------>|  S frees its copy     |
```

1. `cli/admin/move` posts to `node/coordinator/admin_routes`. `coordinator/move/waves` splits the range into waves. For each in turn, `coordinator/decide/operations`
   puts the next epoch in the draft: members T, B1 and B2, with T filling and S as a donor. `coordinator/ledger/ledger` records that
   in etcd, and only then does `coordinator/ledger/publisher` send it out.
2. T's `shard/map_follower` applies it, and `tablet/tablets` sees a proposal that T is to own. `tablet/handover/handover` seals the old
   members and picks the log to continue (`tablet/handover/log_choice`). The new `tablet/log/owner` installs it, and serves when the backups
   acknowledge. Only this step holds requests up.
3. A command that reads a key which T lacks is held, while `tablet/fill/key_puller` fetches it in a batch with others, and is then
   run again. A key that is read only once is not even stored (`tablet/slots/glimpses`). A plain `SET` does not wait.
4. Meanwhile `tablet/fill/fill_reservations` sets the memory aside, and `tablet/fill/bulk_puller` asks the three donors for whole slots, those with most misses first.
   Each `tablet/fill/donor` lists a chunk's segments, without reading them. Its `node/server/bulk_relay` sends their live records, on a connection of their own.
   T's relay checks them, makes them into segments again (`node/server/delivery`), and lays out the slot's index (`store/index/index_build`).
   T's shard only adopts both, in a `store/slot_builder`, and merges the keys that have been written meanwhile over them.
5. `shard/reporter` says that T is complete. `coordinator/decide/settling` marks the epoch settled, S's `tablet/slots/slot_table` frees
   its copies a slice at a time, and the command returns. It waits only some seconds for a source that is too busy to free.
