# WAITAOF ignored a write that got UNCERTAIN

- Row: none
- State: fixed
- Found by: an independent model tester of disks
- Cost: a connection keeps about 80 bytes for each slot with such a write, until its next `WAITAOF`; a request is 24 bytes larger

A write got `UNCERTAIN` while a backup stalled, and its connection then read that it was applied. With all three disks hung, `WAITAOF 1 2` answered `1 2` at once.

Only a write that had committed was noted. Now the connection keeps the entry in `UncertainWrites`, and `WAITAOF` counts no disk until there is a commit point past it: the owner's, or the start of a later epoch in the map.
Asking the disks about the entry's own version would be less code, but a server of 0.2.0 would take it for committed.

`story/waitaof-covers-an-uncertain-write` fails with `waitaof.overlooks_an_uncertain_write` planted. `waitaof-covers-an-uncertain-write-that-is-inherited` is the case of a later epoch.
