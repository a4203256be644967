# Merging without reading

**Problem.** Once background work [ran only when idle](only-when-idle.md), a move's speed was the target's idle time over the cost of merging a record, 175 to 185 ns.
Under auctions at half of saturation a target's shard is almost never idle, and gets only the sixteenth that it is owed. A trace at 840,000 keys a second showed just that:
5% of each shard in the background, and 75 MB/s. A third of a bare stream is 3.6 M records a second, so in that share a record may cost about 30 ns. No tuning gives six times.

## Options

| | the shard's work for a record | why not |
|---|---|---|
| Send the segments and the index as they lie | none | Only the source's copy stands still. Repairs pull from live copies, so they would need a second way to copy, and an index from the network would have to be checked. |
| Another thread builds a private slot, which is then swapped in | none, but each record written meanwhile is merged again | The arena belongs to one thread and moves its blocks. A second arena for each shard, a slot that serves nothing until it is whole, and a swap that must itself be sliced. |
| **The relay surveys and copies; the shard only indexes** | one index entry | kept |
| **Donors sweep in the order of the index** | that entry is an append | kept |

The first two were not built. The last two (f1b5f24) are independent, and leave the protocol's messages as they were.

- **A survey** (`store/log/bulk_run`) checks a run, hashes its keys, cuts it into segments and adds up what the slot needs to know of each. It touches no store, so the relay does it
  while the bytes are in its cache. The shard then lends it blocks of just the right sizes, the relay fills them, and the shard takes each as a finished segment. It reads a
  record only if the index already has that hash. Without a spare core, and in the simulator, the shard does the same steps itself.
- **Lent blocks cannot move**, so nothing is compacted while any is out; and a store that needs compacting, or is nearly full, lends nothing. We first sketched long strips lent ahead of
  time, which saves one trip between the threads, but needs a way to call them back and leaves a scrap at the end of each.
- **The order of the index** is the same in every copy. A complete copy has nothing to gain in mid-sweep but newer writes, which the log brings, so any order is safe. A copy that is
  itself filling, and a sweep for changes only, keep the log's order. So does a slot of over a million records: sorted entries crowd into the first tables unless all of them exist already.

## What it gave

`store_benchmark`, 10 M records of 220 bytes, on a machine with other work. Nanoseconds a record, in slots of about 170,000 records.

| | the filler's shard | its relay, beyond I/O | the donor's shard |
|---|---|---|---|
| before | 124 | | 34 |
| surveyed, in the log's order | 55 | 35 | 38 |
| surveyed, in the index's order | 38 | 34 | 80 |
| the same, appending without a search | 33 | | |

In a running cluster the profile gave the same 33 ns, and 104 on the donors. **The donors pay**: they gather records from all over the log. But there are three of them, and
the source has just lost its load. Beware that a copy made this way lies in the order of its index, so that a range that goes back and forth flatters one donor in three.

Single traced runs on a 32-core Intel virtual machine, two moves of 600 MB, with memory faulted in beforehand:

| | MB/s, before / after | moving slots' p99 over steady |
|---|---|---|
| stock client, auctions, 840,000 keys a second | 75 / 387 | 3.71 / 2.01 |
| Gimbal's client, auctions: 600,000 before, 840,000 after | 603 / 941 | 0.87 / 0.82 |
| stock client, uniform, 313,000 | not run / 1,096 | 1.36 |

[earlier-benchmarks.md](earlier-benchmarks.md) has the longer runs.

## Wrong guesses

- We had put the slow moves under auctions down to the pacer. Its window stood at its largest throughout.
- `--new-backups` had ratios of 4 to 7 that we had never traced, and we suspected its three fillers. With memory faulted in beforehand it gave 1.08 and 1.12, and without, at a higher
  rate, 1.67 at a quarter of the speed. Its slow requests are the default mode's: priority pulls in the first fifth of the move. That is not the whole of it: in runs of 20 moves at a higher load it gave 2.3 to 8.6, with single
  moves of 20 and 40 that [a later trace](slow-processors.md) put down to the machine.
- A sixteenth of a busy spell instead of a 64th, and a pacer that allows 10 µs of delay instead of 100, were each run twice against the default, in both modes. The
  ratios ran from 0.7 to 9 with no pattern, on a host that was taking CPU time; the stricter pacer made `--new-backups` a fifth slower. Neither was kept.
- **The memory was the limit more often than we knew.** This machine hands freed pages back to its host after two seconds, and a thread then faults in 0.35 to 0.9 GB/s instead of 9.
  With one spare core, that is the speed of a move, whatever the merge costs. Four threads gave 1.5 GB/s, and a server that is not confined to a few CPUs has four.
