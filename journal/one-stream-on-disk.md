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

## The rules in 0.4.0

### One stream for each shard

A shard writes every entry that it commits, as owner or backup. Among the entries it also writes an **image** of each copy in
turn, oldest first, by the same sweep that serves a move. A copy on disk is its last finished image and every entry since that
began. So there is no snapshot file, no fork and no burst, and a file goes once every image in it has been replaced.

A pending entry may have been acknowledged, so a copy's pending entries are written too, as its **tail**: at a seal, at an install, with each image,
and when a backup has had one for 0.2 to 0.6 s. A load keeps them pending.
Each block ends with the **commit points** that have moved, and their times. So a loaded copy is known to lack nothing up to its tablet's commit point, even if its own slot was not written.

| `src/disk` | thread | does |
|---|---|---|
| `Saver` | the shard's | hears of changes to copies; sweeps 32 KiB a slice |
| `StreamWriter` | the shard's | gathers blocks, and hands one over at 256 KiB or after 100 ms |
| `Scribe` | its own | checksums, writes a block at a time, syncs every 100 ms, removes files |
| `LoadFolder`, `Replay` | at the start | rebuild the copies, as a rule in one pass |
| `Bases`, `SyncAnswers` | the shard's | ask other shards what they have synced, and answer them |
| `Horizons` | the shard's | erases old tombstones |
| `ShardDisk` | the shard's | ties them together, closes the stream, reports |

All I/O is behind `Folder`, so the simulator runs the same code. The real one (`io/file/direct_file`) bypasses the page cache where the
file system allows that. So the scribe runs only briefly between waits for the disk, and can share a core with a shard.

**Size.** Sweeping begins when the stream is 1.25 times the data plus 32 MiB, at one byte for each byte logged, which holds it
near twice the data; until the first round of images ends it can reach 3.25 times. Allow four times `--memory`, plus 50 MiB a shard: a copy that was pulled is written whole, before older files can go.
An image of a complete copy leaves out what is written after its start, since the entries have that. If a burst of writes has left the sweeps far behind, a clean stop waits for one round of them.

**Pace.** Until the shard has stopped, a sweep takes at most 200 MB/s, and 25 MB/s while the shard is filling, but it keeps up with what is logged, on a shard that is never idle too. It does not if the writes take nearly all of the disk's speed, which is a [known issue](../docs/known-issues.md); files that pass what is allowed for above raise an alarm.

Pulled records are not logged: a copy is swept
once it is complete, and the entries that were pending then have committed. A copy that has waited 1.5 s for its sweep raises an alarm.
A loaded copy that has only caught up needs no sweep: its changes are logged as one entry.

**A partial copy counts only once its base is on a disk.** A new member's writes build on earlier ones that only others have. So its copy is logged as *provisional*, and a load leaves it out, until
a member or donor answers that it has synced those. The question makes them sync at once. So when every disk comes back, no write lies above a gap.
So that the answers do not flood a slow link, a shard first asks about 256 slots, and then about twice as many, up to 1,024, at each answer or after 200 ms. A slot that has been written goes with the next of those batches.
It **must** not vouch for the copy until its own note of that answer is synced.
After 1.5 s without an answer the shard raises an alarm, and the copy counts anyway: a recovery then joins it or salvages it.

**A whole copy leaves a disk only when two members have saved theirs.** Donors wait for that however slow the members' disks are, unless the members have no disks or their own are failing too.

**Tombstones stay for 10 to 20 s,** and a load keeps those of the stream's last 10 s. So a disk that is a little behind the others is sent only the changes.
In the tablets of a server that is down they stay until it is back, or for ten minutes after the repair. They go at once when
they outgrow a quarter of their slot, or less than a sixteenth of the memory is free. That slot is then copied whole.

**A slow or full disk.** With 64 MiB waiting, or after a failed write, the shard stops logging and raises an alarm. When the disk
works again it sweeps every copy. The older images stay until then, so the disk is stale but never wrong.
After a failed write the shard therefore writes nothing until the disk has free space for a quarter more than the server's data takes in memory. If it then fails again, it waits for up to three times that, for as long as the writes would fill it. The alarm says how much that is.
If removing its own files would make the room, it **starts afresh**. It **must** first hear that two other servers have synced each of its tablets, all of which must be settled.

### Files

`DIR/shard-0-of-4/NAME.STREAM.POSITION.log`, of about 16 MiB each, are frames:

| bytes | |
|---|---|
| 4 | `GMLG`; in a backup, `GMBK` |
| 4 | the format, 3; a server reads every earlier format and the next one, and will not start on any other ([the manual](../docs/installing.md#upgrading)) |
| 4 | the payload's size |
| 8 | XXH3 of the payload, seeded by the format |
| | the payload: a `BlockHead` and items (`log_format.h`), in the encoding of `wire/codec.h` |

Entries and swept records have fixed layouts, and all other items have tagged fields. An item's first byte says whether a program that does not know it may skip it; if not, that program will not start.
`format1.cc` reads files of format 1 as today's items. They log an inherited entry under its own version, so a load takes no horizon from them, and dates a slot's last write at its copy's end.

Each block names its server, shard, stream and position, and the run that it follows. Anything wrong or missing is a **gap**: the
copies stay as they were just before it, and only later images count again. What loads is therefore always a state that the copy
really had. After a damaged frame the rest of that file is part of the gap: the loader never searches for the next frame, because
a stored value can look exactly like one. The file is named in the log and in `gimbal status`. Files of another cluster go to `set-aside/`.

**A folder that may hold the only copy is never touched.** The server names the reason and exits with 1, before it has joined or changed a file,
if it cannot read one of its files, if the folder is another server's or another shard's, or if the files of two of its own folders are mixed in it.
A stray file beside its own is named in an alarm and left where it is.

**If a file is missing at the start,** the server removes none of the others until those slots have been repaired or recovered. Stop it, put the file back beside whatever is there now, and start it again.
**If the disk was failing when the server last served,** only its files show that, so it removes none while it has loaded copies.
**If a file is removed while the server runs,** that counts as a failed write: the alarm is raised, and every copy is saved again. It takes about a second for each gigabyte of a shard's files to notice, and a stop checks them all.

### Coming back

A server with an empty folder is admitted once it has synced a first block, or raised an alarm, so that a recovery can tell its disk from an emptied one.
A restarted server is a new incarnation. What it loaded are sealed copies, of which it tells the coordinator.
One that has [kept its memory](keeping-memory.md#kept-memory) has the same copies without a load. It reads only the last file, to see that the stream ends where it was closed, and goes on from there.

- **After a clean stop** (SIGTERM, or `gimbal shutdown`) the stream ends with the shard's pending entries and a count of its copies.
  If all of that loads, the shard is the **heir** of the incarnation that stopped. The coordinator puts it in that one's place in
  members, histories and lineages, and proposes an epoch: an ordinary handover, which copies nothing. One heir among a tablet's
  three members is enough. An older disk is the heir of someone who is no longer in the map, and so of nothing.
  An heir that is stopped before it has seen a map still adds its name, since the map may already have it.
- **After a crash** a copy may lack entries that it acknowledged, so it **must** never answer for a log, or be taken further than it
  provably goes. While another member lives, it [pulls what it lacks](stand-ins.md#when-a-server-comes-back) from there.
- **With every member gone** the slots answer `CLUSTERDOWN`, until `gimbal recover` [chooses each slot's cut](a-recovery-is-one-decision.md#after-a-loss) from the disks' copies.
  The members are the servers whose disks have the tablet. Each goes on with its own copy, and pulls what that lacks.

### Loaded copies

A loaded copy is freed only when the coordinator has seen its slots served by a complete member whose disk has no alarm, or when the shard has saved a
complete newer one.
Unless it needs the memory, it also keeps the copy until the tablet is on three machines.
So even a very old disk is kept while it may be the best there is, and a restart needs little more memory than the data.
A shard that a recovery names as a donor **must** keep even a copy from before the settled epoch, until it has that newer
one or the tablet settles again.
On a server that is more than half full, or where a fill waits for memory, it does not wait for the repair to end, if two members have saved all of its slots.

A member needs no room for a slot twice if it lacks only changes. If it needs the whole slot, it frees its loaded copy once two other members have saved theirs, and until then it waits.
The copy of a clean stop is still the tablet's third, together with its stand-in's writes. So its member asks every holder for those, and **must** keep it while any has them.
A recovery settles once every member's disk has it. A disk that has raised an alarm for being slow or failing is not waited for once another member has saved the tablet.

### Loading

**Loading keeps to `--memory`.** It may pass it by a sixteenth (at least 16 MiB), so that what a full server held loads again; writes are
refused until there is room. If the files need more, the server says so and exits with 1, before it has joined or changed a file.
Start it with more memory, and drain it before you give it less.

A replay also holds data that was later deleted or moved away, and after a gap a copy beside its next image. If the shards do not fit side by side, those that failed load again one at a time (`JointLoad`), each cleaning the others' garbage as it needs.
If that fails too, a shard reads its files once for each share of its keys, down to a 64th. So only what the files end with must fit.
That is slow, so the shards sweep whenever their files together might need it, and a clean stop waits for that.
The image of a copy that has missed nothing is loaded into that copy, so what was written while it filled is not held twice.

### The cluster's history

A shard with loaded copies takes no part until it has a map of their cluster that descends from the one that they were written under.
Each block carries the cluster's number and the map's version. Each coordinator's term begins by skipping a random 17 to 34 million versions,
and the map lists the last 256 such gaps. So a version from a history that etcd has forgotten is either above the map's or in a gap,
however often the old map has been changed since. Files with another cluster's number are never a donor.

**A map that is rebuilt from the disks** takes their cluster's number, and a version far above theirs. The files stay the cluster's own, and the keys keep
their order. The disks may be copies of those of a cluster that still runs, so [to clients](../docs/clients.md#the-c-client) it is another cluster, which they find through their seeds.

### Limits

- A power cut loses what was not synced: a few tenths of a second on a healthy disk. Tablets recover one by one, so their moments differ.
- `gimbal recover` cannot tell which servers a cluster had once etcd has lost the map. One that misses it comes back as one that was replaced.
- A server refuses connections while it loads, and cannot change `--threads` on a folder with data.
- The files are not encrypted.
