# A recovery dropped one branch of forked logs

- Row: none
- State: fixed
- Found by: an independent model reader of the recovery, during [the refused feature work](../the-refused-feature-work.md)
- Cost: a span has one more field, in format 7. With servers of format 6, which lack it, `gimbal recover` can take logs for forked that are not, and ask for `gimbal accept-loss`

If [an epoch that never served](bug-an-epoch-that-never-served-hid-a-write.md) had ordered a write of its own, two logs had forked. The disks do not say which branch a later epoch showed, but `gimbal recover` dropped one without a word.

Now the cut keeps to the last epoch that served, and the other branch is a fragment. So `gimbal recover` refuses, and `gimbal accept-loss` salvages it.

`forked-logs-are-served-or-salvaged` failed before the fix, with three seeds of three.
