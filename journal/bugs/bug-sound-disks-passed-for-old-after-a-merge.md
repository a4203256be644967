# Sound disks passed for old ones after a merge

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: with disks, a merged tablet whose parts were several epochs apart shows as moving for 2 s. It serves meanwhile, but the balancer leaves it alone. For those 2 s, disks are judged by the lowest epoch of its parts. A move or repair that overtakes such a merge, or whose members have changed three times, ends no sooner than 2 s after its last change, and its donors keep their copies that long.

Some slots moved away and back three times, and ten seconds later the coordinator merged them with their neighbours. The power failed just then.
Every disk came back with every write. Yet `gimbal recover` refused, and `gimbal accept-loss` called the slots lost, so the restore that it printed brought 200 deleted keys back.

A disk counts as old if it is more than four epochs behind the settled one. A merge takes the highest epoch of its parts, so for the others it is one step that can skip any number.
It settled within milliseconds, before any disk had it.

Now an epoch that is more than two ahead of the settled one, outside a recovery, settles only 2 s after it has started. A disk that lacks it by then has raised an alarm.
The rule by which disks are judged has not changed. Disks that are all in trouble are not waited for, so those are refused as before.

`sound-disks-pass-just-after-a-merge` fails without the wait, and `old-disks-do-not-pass-just-after-a-merge` shows that disks which hung before the moves are still refused.

The first fix left out tablets with donors. A tester then moved the slots during the wait, and cut the power at once, and the old fault came back in three runs of four.
It also counted from the proposal, so a merge that took 2 s to start got no wait. `sound-disks-pass-just-after-a-merge-and-a-move` and `sound-disks-pass-just-after-a-merge-that-starts-late` fail with that version.

If the power fails during the wait, and every member's folder is then exchanged for an old copy of itself, only the times in `gimbal status` show that. It is so for any [disk that is put back](../one-stream-on-disk.md#limits).

To judge each disk by its highest epoch in the tablet would need no wait. That was not done, because a disk that is catching up has some slots new and others very old.
