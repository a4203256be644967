# A crash in a catch-up stops all writes

- Row: none
- State: fixed
- Found by: an independent model tester of the latest fixes
- Cost: an old copy is now also thinned beside one complete member, so a third crash in that time leaves only a salvage; time not measured

A slot took 70% of a server, and 60% of its keys were overwritten while one member was away. The owner crashed as that member came back. The member went to 255 of 256 MiB, and every write to its tablets got `OOM` until the owner was back. Without disks the tablet then stayed at two copies. No data was lost.

A member could thin its old copy only while two others were complete, but `AdmitBesideOldCopy` let the changes in all the same, so they took the last byte. Thinning runs only as changes come, so it then did not begin when a second member was complete again.
The program from before thinning has this too.

**The fix.** One complete member is enough to thin. That state could always be reached, by a crash after the thinning, and it takes the same three crashes to lose the slot from it. The member then becomes the second complete copy.
With disks it must still wait until two members have saved theirs, since its catch-up takes the old copy off its disk. Meanwhile the changes stop where writes have a sixteenth of the budget left, so pulls go on being tried, and thinning begins when it may.

Only stopping the changes would have left a tablet without disks at one complete copy. They are not stopped in a recovery, or in a move that rests on its donors, where this member may have to be the second disk.

**Tests.** `a-crash-does-not-stop-a-catch-up`, `a-catch-up-that-awaits-a-second-disk-leaves-room-for-writes` and `the-last-complete-member-crashes-in-a-catch-up` fail without the fix. The tester's script passes with and without disks.

**Not covered, by reading.** Changes of under an eighth of the budget are never stopped, so with disks they can still fill a server that was over 86% full, until a second member has saved its copy.

## Leads that were not confirmed

- A rollback to 0.2.0 in the middle of such a catch-up left writes at `OOM` in 3 runs of 12.
- SIGUSR2 in the middle of one gave no exit within 25 s in 10 runs, nine of them beside a small spare server.
