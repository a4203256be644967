# Two crashes in a catch-up leave no complete copy

- Row: 12, 40
- State: fixed
- Found by: an independent model tester of the fixes
- Cost: a thinned copy's size now leaves out the new keys among its changes, as any donor's does; time not measured

A slot took 78% of a server, and half of it was overwritten while one member was paused. That one came back and began to thin its old copy, and both others crashed. Started again, empty and with room, they were not recruited.
The tablet kept no complete copy, and overwrites got `OOM`. Reads stayed right. With an eighth more memory both were recruited.

**Cause.** `FillReservations::OnQuery()` gave a thinned copy's size as the old copy plus all later bytes. Thinning begins late and erases only as much as it must, so most overwritten keys were in both, and counted twice. In the simulator a slot of 12.0 MB was said to need 14.6 to 14.9.

It was there before if both crashed once thinning had begun. [The fix for one crash](bug-a-crash-in-a-catch-up-stops-all-writes.md) widened it to a crash before and one after.

**The fix.** Thinning adds up the records that replace those it erases, and only they count beside the old copy. The size is never more than it was, and that of a copy which is not thinned is unchanged.
Looking up every later key at each query would be exact, but queries come four times a second from each filler.

**Tests.** `a-thinned-copy-counts-each-key-once` fails without the fix. In the tester's script both servers are recruited, the tablet has two complete copies and overwrites succeed: 3 runs of 3, with both orders of the crashes.

**A second cause** left the thinned member filling for good in 7 of 18 seeds of `two-crashes-in-a-catch-up-lose-nothing`. It had asked for the slot's size before the crashes, and got no answer.
So a new member's whole sweep was tried at once, as one whose donor never tells a size. The size came a millisecond later, but the sweep went on until the server was full, and the stand-in was never asked for the changes.
A trial now ends when the first size shows that it cannot fit: 27 of 27 seeds pass. Our first guess, that tombstones in the new copy hid what was still to come, changed no seed.

**Not covered.**

- The member that thinned was still filling 20 s later in all three runs, so the tablet had two copies. That was not traced; it looks like [a full member that nobody can tell its changes](bug-nobody-can-tell-a-full-member-its-changes.md).
- The sum is not saved. A copy that is loaded already thinned counts all later bytes, as before. By reading, those are then only what the log has brought, since pulled records of an unfinished copy are not on the disk.
