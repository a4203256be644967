# A recovery left slots on one disk for seconds

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: `gimbal recover` returns only when all three copies are saved, and members that lack the room for two copies wait for each other's disks. Slots serve as early as before. It was not measured at scale

Three servers that were 60% full lost power, and lost it again, together with one disk, as the recovery ended. Keys that had been written long before were gone.

A backup pulls the decider's copy, and frees the one that it loaded if it needs the room, which also drops that from its disk. The backups took turns, but a turn ended
when the pulled copy was complete in memory, seconds before it was saved.

In a recovery the coordinator now takes a member off `filling` only when its disk has the copy. The turns, the early freeing of old copies and the settling all go by that list.
A disk with an alarm for being slow or failing is not waited for, or it could keep the tablet from ever having three copies in memory.

The story `a-recovery-leaves-each-slot-on-two-disks` fails with `recover.counts_unsaved_copies` planted.

The tester also saw one run in about fifteen lose 402 keys with no disk lost, under load at the first cut, and could not repeat it. The decider pulled there too, so all three disks may have been in that gap,
which this change closes. That was not confirmed.

`swarm-of-restarts` already cut the power again during a recovery, but with no stalled writes, no requests between the cuts and no shortage of memory. `swarm-of-power-cuts` now has all three.
Its first 60 seeds lost nothing. We did not run it with this bug planted, so that does not explain the 402 keys either. [A later find](bug-a-recovery-on-slow-disks-left-a-slot-on-none.md) may.

## The 402 keys, on today's recovery (J13)

We ran the case 65 times with real processes, after [the redesign](../a-recovery-is-one-decision.md). Three servers of 32M held 16,000 keys of 1 KB, in all slots or in one, and were killed together under 15,000 to 95,000 overwrites.
They were killed again up to 1 s after the recovery had begun to serve, mostly while it was still repairing. No key from before that round's load was lost or set back.
Each round lost a few hundred to 2,568 writes, all from the last 0.11 s before the first cut, which is what a power cut may take.

A fault that struck once in fifteen runs would have shown with a chance of 99%. And 402 is an ordinary count for those last moments, though we cannot tell whether they were the tester's. A kill keeps what was written and not yet synced; `swarm-of-power-cuts` covers that. The suspicion is closed.
