# An epoch that never served hid a write from a recovery

- Row: none
- State: fixed
- Found by: an independent model reader of the recovery, during [the refused feature work](../the-refused-feature-work.md)
- Cost: none

Only a paused owner had an entry. The next epoch was installed without it, and its members crashed before it served. The epoch after that went back to the owner's log and showed the write, but no disk saved that epoch. After a power cut the write was gone.

The cut counted only the logs of the newest installed epoch. Now only an epoch that is known to have served hides earlier ones.

Always taking the longest log would be simpler. But a slot with three complete copies could then be cut at an entry that only one has, and be lost again with that server.

`an-epoch-that-never-served-hides-no-write` failed before the fix, with three seeds of three.
