# A successor is waited for

**The problem.** A server that crashed and was started half a second later had 54 to 97% of its data copied, and the balancer then copied it back. Its own disk lacked a few tenths of a second.
A witnessed death began the repair at once, and the repair [rested](stand-ins.md) only when the new process said that it was loading. A server that came back after its repair, as a whole zone does, freed what it had loaded and was sent it again.

## After a crash

| option | |
|---|---|
| Wait for every crashed server | Not chosen. Without a disk nothing comes back, and the wait would only leave two copies for longer. |
| Have the witness say whether a supervisor will start it | Not built. The witness cannot know. |
| A stand-in, for as long as a planned restart gets | Not chosen. That is 30 s or more with two copies, for a process that nobody may start. |
| **The 3 s that a silent member gets** | Chosen, if its last report showed a working disk and two complete copies are left. It needs no new state, and each filler counts the time itself, so it outlasts the coordinator. |

The failover does not wait: the replacement is in the log at once. The wait ends early if a second member fails, or if the successor has no copy of the tablet.
**The price is that a server with a disk that crashes for good is repaired 3 s later,** as one that loses its power already was.

## After the repair

| option | |
|---|---|
| Remember each tablet's earlier members, and restore them | Not chosen. Tablets merge 10 s after a repair, and the next coordinator would not have the memory. |
| Teach the balancer that some copies are cheap | Not chosen. It takes a few steps a second, and the server would have to keep all it has loaded until the last. |
| **Seat it wherever it reports a complete loaded copy** | Chosen. It is decided in the round that admits it, from its report alone. The backup that it replaces stays a donor, so no copy is given up first. |

It takes the seat that leaves the copies furthest apart, and among equals the last, where recruits are. That matters, because only a member that stayed can tell what has changed.
Those members keep their tombstones while a server that they have seen as an absentee is down, for up to ten minutes. They give them up under the same pressure as before, and the slot is then sent whole.

With the balancer off an operator expects data to stay where it is, so then this happens only to part copies that share a machine. Owners go back by the balancer's handovers.

**Not covered:** the second of two returning servers in one tablet, unless the first has caught up within about 0.2 s; a tablet that is moving just then; and a backup's seat when the recruit has become the owner. Those are copied whole, as before.

## Waits that a restart had

In the simulator, from the new process's start until its tablets are settled and have their owner again:

| | ms |
|---|---|
| the old process had to be unheard before its heir was admitted | up to 300 |
| the heir then served the probation of a server that has been silent | 300 |
| catching up | 10 to 15 |
| the next flush, sync and report of two disks | 100 to 200 |
| **now, all together, in six seeds** | **14 to 27** |

An heir proves that its ancestor has stopped, and has no fault to outgrow. A shard syncs at once when only that keeps a returned member's tablet from settling.

## What we found on the way

- **Every slot that had caught up was written to the disk again.** The fold had already been logged as an entry, but the sweep was what marked the slot as saved. At 200 MB/s that is 150 s for a shard of 30 GB after each restart, and the next stop waited for it.
- **A returning third machine did free its only copy** while the tablet was on two, just before it was sent the same data. No promise was broken, since that copy was older than the settled epoch. It now stays unless memory is short.
- **`/readyz` never answered among 90 servers.** It wanted a moment without any repair, and some slow server always had stand-ins. We did not narrow it to the server's own tablets: a server that was killed and comes back empty has none. A stand-in whose absentee is up now counts as a copy.
- Our first rule for admitting an heir went by the old process's last report. The old one was still heard, so it was ejected and admitted again in every round. Without a disk that report also never said that it had saved.

- Settling sooner brought back [an old mistake](cheap-blips.md#what-was-wrong). The late answers from a pause make a server slow for one period, which could now end between its recall and the return of its ownership. The cluster was then healthy with the wrong owners, in three of twelve runs of a test.
- An heir that took a member's seat made the tablet wait out a promise in its ancestor's name, for 420 ms. The simulator found that as a missed bound, once heirs came sooner. With every member sealed nobody can use a promise, so nothing is waited for. The model in `sim/model` has no heirs, and does not check this.

## Measured

`./dev bench comeback --servers 5 --threads 3 --generators 8 --event crash reboot --size 1G --rate 200000`, three runs in turn on a quiet machine of 32 cores. No request failed.
Each event lasts from the crash until a rebalance has ended. A *reboot* starts the server when its repair has ended, so one whole copy is the repair's.

| | 0.3.0 | ffb79522 |
|---|---|---|
| a crash, and a start 1.5 s later: copied, over what it held | 2.07, 2.05, 1.98 | **0.0040, 0.0042, 0.0041** |
| seconds | 8.9, 7.7, 7.8 | 3.0, 3.2, 3.0 |
| p99 of requests during it, over that before | 1.36, 1.33, 1.24 | 1.11, 0.97, 1.11 |
| a reboot: copied | 2.07, 2.02, 1.95 | **1.01, 1.01, 1.01** |
| seconds | 6.9, 7.1, 6.6 | 5.5, 5.4, 5.7 |
| p99 | 1.32, 1.14, 1.34 | 1.12, 1.22, 0.99 |

What is copied after a crash is the writes of the absence, so its share grows with their rate and with the time to load. A whole zone's return was not measured by itself.

## Loading is not faster

The aim was half of the disk's speed. **Three shards reach a third:** 0.85 to 0.95 s for files that four threads read in 0.28 to 0.36 s. 0.3.0 loads as fast.

| one shard, on a busy machine, one run each | files, MB | CPU, s | MB for each second of CPU |
|---|---|---|---|
| images of 9,830 slots | 926 | 1.1 | 830 |
| entries of 9,830 slots | 937 | 2.4 | 390 |
| entries of 40 slots | 1,034 | 2.7 | 380 |
| the same, overwritten and swept | 2,589 | 4.2 | 620 |

So the shard's thread binds, at 0.65 µs an entry, and it would take five shards for that disk, which reads over 3 GB/s. We did not measure more than three.

- **Saving and loading segments would gain little.** Images already load as segments, and it is the entries that are slow.
- **Reading further ahead would gain nothing.** One reader got 1.5 GB/s from the busy machine's disk, and four got 1.6. A first trial with `dd` had suggested 2.4 times, and measured its own page faults.
- **No one step is large.** Applying takes 13%, over half of it in the latch's two atomic instructions; the index 11%; prefetching 9%; checking and decoding the blocks 9%; and hashing each key twice 5%.
  The reading thread could take the checks, and a load needs no latch. We expect a quarter from all that, and did not build it. More needs a shard's slots replayed on several threads, which its store does not allow.
