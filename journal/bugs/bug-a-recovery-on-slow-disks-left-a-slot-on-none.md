# A recovery on slow disks left a slot on no disk at all

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: while no member's disk has saved a tablet, `gimbal recover` waits, and members that lack the room for a second copy do not begin theirs. If the decider's disk hangs for good, that lasts until its server is stopped. Slots serve as early as before

Three servers had one slot of 55% of their memory, and disks of 2 MB/s. A second power cut during `gimbal recover` lost over 16,000 of 18,000 keys, all saved long before the first. No disk was lost.

[An earlier fix](bug-a-recovery-left-slots-on-one-disk.md) counted a member as complete only once it had saved its copy, but excused a disk that had raised the alarm for being slow.
The recovery's own sweep raises that alarm on any disk under about 11 MB/s. So each member in turn was excused, and the next one dropped its loaded copy, until no disk had the slot.

A slow disk is now excused only if another member reports the tablet saved. On slow disks the slot can therefore be on one disk for a while, as after a move, but never on none.
Waiting for every slow disk would keep it on two, but then one disk that hangs would keep a tablet from ever getting its third copy in memory.

`story/slow-disks-keep-what-a-recovery-has-not-saved` failed in 3 of 3 seeds without the fix (`recover.excuses_every_slow_disk`).
The tester's script then lost no key at 2, 5 and 8 MB/s. At 2 MB/s three copies took 47 s, not 7, so there we had to raise its limit of 45 s on that wait, which it otherwise reports as a hang.

## Disks that fill up

Another tester then lost nearly all the keys in the same way with disks that became full during the recovery. A failing disk was still always excused, though it had logged
the dropping of its old copy while it worked. It is now excused only as a slow one is, and at the same cost: while every member's disk is failing, or the decider's is and the others
lack the room for a second copy, `gimbal recover` does not return until a disk is mended or that server is stopped. The slots serve meanwhile.
`story/full-disks-keep-what-a-recovery-has-not-saved` fails without this (`recover.excuses_every_failing_disk`).
The tester's script, whose disks stay full until the second cut, now reports that wait as a hang. Made to go on after 12 s, it lost none of its 18,000 keys.

## The command's wait (J48)

With room for a second copy there is no wait: on three real servers with failing disks, one of them emptied, the command returned in 1.1 s. Without that room members stay filling, as the two stories above now check, and as they must.
So the command now exits with 1 and says why, once such repairs are all that is left and have stood still for 10 s. It still waits for disks that are only slow, or hang.
`test_recover_ends_if_a_third_copy_stands_still_on_failing_disks` tests that, with a member that has no room for even one copy. It was not run without the fix.
