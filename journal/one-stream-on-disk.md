# One stream on disk, and heirs

## The problem

A shard holds thousands of copies that come and go with moves, some of them incomplete. They have to reach a disk with no fork and
no stall, and come back so that stale data never passes for current.

## Snapshot and log in one

We did not build the usual pair of a snapshot file and a log. A snapshot of a whole shard is a burst, a move would force a new one,
and the two need a rule for where they meet. `SlotStore::Export` already sweeps a copy while it changes, for moves, so images go
into the log itself, oldest first. Damage, a missing file and a disk that fell behind then turned out to be one case, a gap.

## A stamp in etcd, or heirs

The first plan was for `gimbal shutdown` to record a stamp in etcd, and for a restart to recover by itself if the disks showed it.
That needs the coordinator alive at the end, and copies everything again. Instead a stream that was closed cleanly *is* a sealed
member, like one that was paused, and the handover already knows what to do with those. The map supplies the proof of freshness:
the incarnation that closed the stream is still named in it. A plain SIGTERM gets this too, even with etcd gone.

## What the simulator found

`swarm-of-restarts` found both of these in its first 40 seeds, after the tests on real processes had all passed.

- **`accept_loss` outlived the loss.** It was carried from epoch to epoch until one settled. So a second power cut during a recovery
  was accepted with nobody asking, together with the writes acknowledged in between. It now lapses when a member or donor goes down (99d4309).
- **`gimbal recover` refused good disks.** It wanted a copy from the settled epoch, but a split settles in 4 ms and a disk is 200 ms
  behind. Waiting for a disk before every settling would lengthen every move, so a crashed disk may be four epochs behind.

Later, 62 of 400 seeds left a move unfinished after 30 s. A sweep crossed a large record in steps of one chunk, sending nothing in
each, and any two of those chunks out of order ended the pull. With `Export` resuming at the next live record, all 400 pass.

Under ASan and UBSan for ten minutes each, the fuzzers found nothing: 0.5 M inputs to the log's loader, 18 M to the backup's reader.

## What was freed too soon

A test in which old disks are recovered began to read nil for every key. We suspected the two newest changes, to memory and to
SIGTERM, but the fault was in the first rule for freeing loaded copies. Once the recovery's epoch had *started*, the coordinator
took its slots for served and let the servers free whatever was from before the settled epoch. Those copies were the only donors,
so it was a race between that map and the pulls. With CPUs to spare the test passed 9 times of 9; four at a time on one CPU it failed 12 of 12, and
after the fix passed 12 of 12. `gimbal recover` had the same hole, for a disk that had missed an epoch. Now a donor keeps its
loaded copies until the tablet settles, and "served" needs a complete member.

Reading every other way to stop a server found two more, both of which turned a clean stop into a crash:

- `gimbal local down` killed what had not ended in 3 s, and a server with no coordinator waits 2 s before it begins to close its disk.
- An heir that was stopped before its first map left its folder untouched. But the coordinator may have seated it already, and
  then the next incarnation was the heir of someone who had left the map.

`tests/test_stopping.py` tries seven ways of stopping, under load and in mid-move, with three orders of starting. It found no fourth.

## Figures

All from a machine of 32 CPUs at a load average of 50 to 85, nothing pinned; three servers of one shard, each with 2 M records of
22 + 200 bytes in 16,384 slots.

| loading one shard | seconds | of them CPU | records a second |
|---|---|---|---|
| from entries, merged one at a time (99d4309) | 4.0 | 2.9 | 0.5 M |
| from entries, in batches of 4 KiB for each slot | 2.3 to 3.2 | 1.9 to 2.7 | 0.6 to 0.9 M |
| from images | 1.1 | 0.6 | 1.8 M |

The aim of 3 M a second **is missed**. Entries come in no order of slots, and each missed the cache in the copy, its index and its
log; batches cut the user time from 2.6 s to 1.2 s. The largest item left is the kernel clearing pages.

A second look used one server alone, the same data in the page cache, and five alternating runs at a load average of about 50:

| loading one shard | seconds | user CPU, median | all CPU | records a second | for each second of CPU |
|---|---|---|---|---|---|
| from entries, as before | 1.50 to 2.24 | 1.20 | 1.54 to 2.57 | 0.9 to 1.3 M | 0.8 to 1.3 M |
| from entries, decoded 32 at a time and prefetched | 1.28 to 1.65 | 1.04 | 1.41 to 1.87 | 1.2 to 1.6 M | 1.1 to 1.4 M |
| from images, which that does not change | 0.42 to 0.63 | 0.27 | 0.55 to 1.20 | 3.2 to 4.8 M | 1.7 to 3.6 M |

So images meet the aim by the clock, helped by the threads that fault pages in, and only at best for each core. Entries **still
miss it**. Clearing pages was 24% to 48% of the CPU in three profiles, and the kernel's time varied more than fivefold between like runs. The
rest is spread thin: with 16,384 slots in one shard a batch has 17 records, and each merge finds its index and log cold. Debian's
xxHash with vectors chosen at run time was tried and taken out: user time for images went from 0.3 s to 0.6 s.

`./dev bench disk --threads 1 --no-pin` at 99d4309 gave 0.85 and 0.83 of the diskless throughput, for one write in nine and for half
writes, and 1.17 and 1.92 times its p99. A second run, at 54f2829, gave 0.42 and 0.65, and 24 and 0.31 times, while the
diskless figures themselves changed up to fourteenfold; in it the three servers, loading side by side, managed 0.4 to 0.5 M records a
second each. So the aims of 0.9 and 1.2 are **not shown**, and need a quiet machine. A profile at half writes, with no sweep due, had 1.6% of the server's CPU in logging entries and
2.7% in the disk's thread.

`gimbal recover` took 8 s to bring those servers back to three copies. It pulls every slot again, even from the shard's own disk copy.
That is what makes a mix of disks safe: for each slot the owner asks every disk how far it goes, and takes the furthest.

## On a quiet machine

The figures above, and a later 0.77 of the throughput at 49 times the p99, were mostly the other work on that machine. The benchmark
now lets two clusters take turns on the same CPUs. On an idle machine, with 2 M records and three rounds of 1.5 s, one run of each:

| | before (abd3125) | after (9b96b02) |
|---|---|---|
| a spare core: throughput, at one write in nine / half writes | 1.03 / 1.00 | 0.96 / 0.97 |
| p99 | 1.09 / 0.95 | 0.98 / 0.94 |
| no spare core: throughput | 0.91 / 0.92 | 0.99 / 1.01 |
| p99 | 1.16 / **2.58** | 1.08 / 0.89 |
| M records loaded a CPU second, as written / overwritten; both runs | 1.7, 1.8 / 1.2, 1.1 | 2.9, 2.9 / 2.5, 2.9 |

So with a spare core there had been nothing to fix. Without one there was.

**Writing.** The scribe copied 100 ms of blocks into the page cache and flushed it, without a pause, on a shard's core. `SCHED_IDLE`
would let the shard in, but starves the disk at saturation, and a thread without privileges cannot leave it again; it was not tried.
Instead the scribe writes each block directly and sleeps until the disk has it. A backlog makes the writes larger, or a distant
disk would never catch up. The last part of a page goes through the cache at each sync, so the files are as they were.

That changed what a sync means, so the power was cut again, on one machine: three servers under load on ext4 on a loop device,
killed, the device's contents copied without the cache above it, and recovered from the copy. Six cuts lost the last 28 to 115 ms,
and nothing older. One left an empty file, which was named.

**Loading.** Measured on a busy machine, with 1.5 M records in one shard:

- *Direct reads, a file ahead.* Filling the page cache and copying from it was most of the kernel's time that was ours to save.
- *No batches.* They cost 64 MiB of fresh pages and two copies of each entry. Now 32 entries of any slots are prefetched together,
  as a pipeline's requests are. Groups of 16 and 64 were no different.
- *Writing over a record of the same size*, which a running store may not do because a sweep would miss it; and no cleaning unless it
  is urgent. With the two above, user time for an overwritten stream went from 0.75 to 0.98 s to 0.43 to 0.51, and the peak of memory from 590 MB to 450.
- For records written once those did *nothing* (0.47 to 0.57 s before, 0.58 to 0.62 after): each small index was rebuilt every third
  insert. It now doubles while loading and is trimmed at the end, which gave 0.49.
- One load in `SlotIndex::Insert` was a tenth of the profile. A nine-byte entry was built on the stack and read back whole, which
  waits for every earlier store, the record's own included. With that and a longer prefetch in the checksum: 0.36 to 0.46.
- *CRC-64 from ISA-L failed.* Alone it did 13 GB/s from memory where XXH3 did 8.5, but the load took **twice** as long, because the
  replay then missed the cache on every record; presumably it prefetches past the cache. XXH3 prefetching 4 KiB ahead does 12 GB/s.
- Prefetching less for an entry that will probably overwrite was lost in the noise, and was taken out.
- The first quiet run showed 1.5 M a second by the clock and 2.9 M by CPU: with `--cpus`, every shard had been loading on the one spare core.

**What is still missed.** An overwritten stream has about one entry for each record beside the images, and each that counts is a
few random misses: 2.5 M a second. The worst is the first round of sweeps, when no file can go yet and every entry since the
beginning is replayed, some only to be replaced by an image. That is our explanation of one run at 1.1 M: stopping a cluster there on purpose gave files of 2.65 times the data and
2.4 times the user time. Skipping those entries needs to know of the later image beforehand, and to go back if that one is damaged; we did not
build it. Sweeping two bytes for each one logged would halve the entries, for half as much wear again, every day, to gain on a restart
that the disk limits anyway.

## Files of another format

Writing the test of a rollback showed that a file of any other format counted as damage. A server would have started empty, and its new
stream would then have removed those files, so starting the wrong program after `gimbal shutdown` could destroy every copy. Files one
format away are now read, and further ones stop the server before it has told anyone that it exists.

## What reading found

- **A second failure could take the older images.** After a failed write the files are kept until every copy has been swept again,
  which was judged by comparing the oldest copy's run with the stream's. But 0 means both "no whole image" and "between runs". So if the disk
  failed while catching up, with such a copy next in line, the files went although the sweeps that replaced them had been lost. In the
  test that now guards it, one copy of five was left on the disk until they had been swept again. The simulator did not fail on it; it takes two faults of one disk, and then a power cut that finds no other copy.
  Our first test passed without the fix, because it never swept far enough for that copy to be next.
- **A full disk got a new file every second**, one for each retry, and each retry listed them all. A file that was never synced is now
  removed when the next is begun.
