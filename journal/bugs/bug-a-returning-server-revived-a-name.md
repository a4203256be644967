# A server that returned revived the name of a torn slot

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: after a power cut, `gimbal status` shows the earlier names only once the recovery has begun. A name can end early if all of the slot's members crash in turn and the coordinator is replaced too.

A member of a torn slot crashed, and came back after the name had ended. The status named the slot for ten more minutes, though the operator had dealt with it.
Since [names are kept on the disks](bug-a-recovery-joined-copies-across-a-gap.md#names-that-were-lost), a server told every name that it had loaded.

A loaded name is now told only if the slot goes into a recovery, or if the copy is carried on after a clean stop. It is forgotten once the copy has been freed or replaced. No clocks are compared.
`story/naming-is-not-revived-by-a-server-that-returns` fails with `disk.revives_names` planted. Two more stories show that a name outlasts a shutdown, and a restart of each member.
On real processes, a server that returned after the ten minutes revived the name before the fix, and did not after it.

A name can still be told for longer than ten minutes, which errs on the safe side. The coordinator keeps the last report of a dead server for an hour. And a server that returns into another recovery of the slot, or as an heir, cannot know that the name had ended.
