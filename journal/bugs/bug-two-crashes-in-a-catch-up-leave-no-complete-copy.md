# Two crashes in a catch-up leave no complete copy

- Row: 12, 40
- State: open
- Found by: an independent model tester of the fixes
- Cost: none yet

A slot took 78% of a server, and half of it was overwritten while one member was paused. That one came back and began to thin its old copy, and both others crashed. Started again, empty and with room, they were not recruited.
The tablet kept no complete copy, and overwrites got `OOM`. Reads stayed right. With an eighth more memory both were recruited.

By reading, `FillReservations::OnQuery()` gives a thinned copy's size as the old copy plus all later bytes, which counts overwritten keys twice: about 120 MiB for a slot of 99.

It was there before if both crashed once thinning had begun. [The fix for one crash](bug-a-crash-in-a-catch-up-stops-all-writes.md) widened it to a crash before and one after. That fix was kept, since the bug that it mends takes one crash and stops more tablets.

Untried: counting only the later records whose key the old copy no longer has, or letting an empty server try whatever the estimate. `tests/open/scripts/thinned_copy_and_two_crashes_leave_no_complete_copy.py` shows it.
