# A move's donors kept acknowledged writes off their disks

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: an earlier member looks once at each slot of a tablet that it has left, which was not measured

Writes ran while a capped move with new backups handed over. Ten seconds later all servers lost power, and the source came back on an empty disk. `gimbal recover` exited with 0, and 50 acknowledged writes were gone, though five sound disks were left.

The old backups were sealed before they heard that the last round of entries had committed. The new members did not inherit those, and a donor applied them, and so saved them, only when their slot was pulled.

An earlier member now applies them when the new owner's `Outcome` gives it the commit point. The story `donors-save-the-last-writes-of-their-epoch` shows it.

That message is sent once, and can be lost. So a member now also [saves its pending entries when it is sealed](bug-a-dead-owners-last-writes-are-on-no-disk.md).
