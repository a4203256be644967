# Judging recoveries by one property

## The problem

47 of the first 274 bugs were in recoveries, and the simulator had missed most of them. Its swarm of gaps excused any slot that the cluster had named as torn,
and its other swarms judged keys one at a time, so half of a transaction passed. None of them asked what the servers had when the operator acted.

## The judge

`sim/scenario/slot_history.h` knows what clients sent and got back. Each write is a transaction that also sets a key of its own, so one atomic read of a slot shows which writes it has, and their versions give the order.
Replaying them must give the strings, the hash and the sorted set that were read. Each write must have the same past whenever it is seen, and that past must have all that clients were told before it was sent.

For "nothing is lost" the judge must know what was there. We weighed three sources.

| source | verdict |
|---|---|
| Search the disks' bytes for each write's key | It shares no code with the product, but counts torn frames and copies that were rightly freed. Not built. |
| Only time: a sound disk has a write after 1 s | It says nothing once a disk hangs or is lost, which is where the bugs were. Kept, since it is the only one that checks the loader. |
| Look into the servers as they start, and at each order | Chosen. It reads a copy's records and pending entries, and none of the fields that a recovery decides by. |

The judge also holds the operator's commands to their word: a slot that is called whole as of a time must have every write acknowledged before it, and sound disks must not be refused.

**One rule was too strict.** At first any whole copy had to be served, not only salvaged. But a copy from before an earlier recovery may have what that gave up, and the map no longer says where its cut was. Such a copy may now be salvaged.

## Few slots

A run of the old swarm of gaps took 0.77 s of CPU, and one of power cuts 5.4 s. The profile was flat, and all in loops over 16,384 slots. Keeping most slots on servers that never fail would have left no power cut whole,
so a build option gives the simulator 128 slots. A seed then takes 0.05 s on a quiet machine, and 0.14 s on a crowded one. CI runs the same case with all slots.

## What it found

On the code before the redesign, 125 of 2,000 seeds failed: 58 dropped a write that a server had, 48 served no prefix, 11 lost over 5 s of writes with no refusal, and 8 served a torn transaction or collection.

In the redesign, before it landed:

- An inherited entry's version was taken for a commit point, so copies differed, and slots were in states that never were.
- A backup dated its disk by when it noted a commit point, when later writes had been acknowledged (29 of 2,000 seeds). It now goes by its leases.
- A map that was made anew, after an interrupted recovery, barred the only whole copies.
- A void that had shrunk erased pending entries which a salvage should have had.
- A stream that ended in the middle of a fold made a whole copy look void.
- A log that was closed cleanly bounded the cut, though a lost epoch had inherited a longer one and acknowledged it.
- Writes on top of a crashed donor's copy were left out by a load for 1.5 s, with every disk sound. That is now 0.4 s, or until the donor is declared down, which takes over a second if three crash together.
- The coordinator's notes missed the last writes of an owner that was cut off, and of a handover that could not end.
- **An old bug:** a server that restarted just after a power cut was told to free what it had loaded, because the dead members still seemed sound.

At 1d060537, 50,000 fresh seeds with few slots took 1,670 s of CPU. None lost a write or served a state that never was, but 3 failed because `gimbal recover` refused.
In each a gap had been accepted, and within 25 ms the power failed and etcd was emptied, so nothing recorded the acceptance. The refusal was right, and the swarm now allows it in the first second after such an acceptance.

Another 50,000, at 780a83b5, had four failures. In seed 2022809 a block ended between two slots' inherited entries and claimed the new epoch for both, so the copies differed
after a recovery; `no-block-claims-an-inherited-entry-of-the-next` now guards that. In 2017104, 2039898 and 2040333 `gimbal recover` refused needlessly. Each has two hung
disks and stalled writes.

The next 50,000 had five failures, of four kinds.

| seeds | what happened | now |
|---|---|---|
| 3004980, 3039528 | The note had the tablet's commit point. The one sound disk had that entry as pending, so every *other* slot seemed one write behind. | A log has no holes, so a pending entry vouches for the slots that share its log and its commit point. |
| 3031929 | A backup that had lost its owner reported writes that the other backup never got. | Each also reports where its log ends, which caps the notes. |
| 3002186 | A server that had been cut off still ran, with a copy of an older epoch. It passed for the newest, so the operator was told that nothing was lost, though the last write before the crash was. | A running copy counts as current only in the newest epoch. |
| 3020674 | The judge's fault. An inherited entry was in no copy when it took stock, so it did not look for it in the salvage file, which had it. | It also looks for what the disks brought. |

**Seed 5015899 lost three acknowledged writes.** An owner had them pending when its links broke. The next epoch inherited and acknowledged them, and then lost all three members, with nothing on their disks.
The old owner and an old backup still ran, both with whole logs, so the cut took the shorter. It now takes the longest whenever the map has a later epoch that may have served.
A map that was made anew from the disks knows of no such epoch, so there the shortest of the cleanly closed logs still counts.

## Seed 505244, and three more holes

That seed once failed with "called whole as of a later time", and then passed with no fix aimed at it. We built the code of that time again. No date was wrong: `gimbal recover` had gone on with disks
that were 6.4 s behind, for which the judge has the same words. The coordinator ignored the commit points of an epoch as soon as the map proposed the next, and that one could not start.
With that filter taken out, the old code refuses and the seed passes. 1d060537 had mended this, but with no story.

Writing the story, and reading each source of a date, found three holes that 100,000 seeds had not:

| hole | in its story | now |
|---|---|---|
| If the proposal also split the tablet, only the first part was noted. | `a-proposal-hides-no-commit`: a loss of 6 s went unnoticed | every part is noted |
| A new copy was dated when it started, though its member may have been paused since the install was sent. | `a-late-install-does-not-date-a-copy`: 1 s too late | the install says when the seals were sent; a slot with inherited entries has no date |
| A backup that heard its owner's pongs was assumed to know the commits of 400 ms ago. | `a-backup-notes-no-commit-that-may-be-stale`: 4.4 s too late | it reports only if all that it had then has committed |

## Two later seeds

Both have since been mended: [the first](bugs/bug-a-salvage-lacked-a-slots-first-writes.md), [the second](bugs/bug-a-sealed-log-made-recover-refuse-sound-disks.md).

The 50,000 seeds from 4000000 all passed. Of those from 5000000, only 5015899 failed. At b6f044bf, two of those from 6000000 fail.

- **6035245 drops a write that a disk had.** After three losses in a row, the only copy is from before the second recovery. It has no commit point, and one pending entry.
  `Copy::LimitTo` keeps a void copy's pending entries for the salvage, but this one is not void, since 0 is not above the shrunk void's 0. Calling it void should mend that, if a copy that is carried on forgets its ceiling. That has not been tried.
- **6015543 is a needless refusal.** Two disks hung, and the owner was cut off from both backups but not from the coordinator. It has not been traced.
