# The proxy's WAITAOF vouched for a write that committed later

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: for 75 s after an `UNCERTAIN` write, each `WAITAOF` of that connection asks about its tablet again

Through the proxy a `SET` got `UNCERTAIN` in a backup's stall, and a `WAITAOF` then counted the disks of the slot's previous write. The connection read that the `SET` was applied, and a second `WAITAOF` gave the same count, from disks that had hung since before it.

`SLOTSYNC` looked only at what had committed, and the library kept the count. Now the library marks a range that has a write in doubt. For such a range the owner first lets its pending entries commit, and no count is kept while an attempt could still run.
The mark is a bit of the version that the two already pass back and forth, so a server of 0.2.0 answers as it did. Making every `SLOTSYNC` wait would have held all of them for a silent member.

`WaitAofTest.KeepsNoCountWhileAWriteMayYetRun` checks the library. `story/slotsync-awaits-a-write-in-doubt` fails with `slotsync.passes_pending_entries` planted.
