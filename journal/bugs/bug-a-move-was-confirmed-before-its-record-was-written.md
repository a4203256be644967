# A move could be confirmed before its record was in etcd

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: A decision with more notes than one transaction takes is confirmed a transaction or more later.

This was suspected from reading, and a test reproduced it. `Draft::TakeBatch` leaves the notes that do not fit for the next batch, but it gave all the waiters to the first. An operator could so be told the id of
a move whose record a crash then lost, and the next coordinator would give that id out again.

The waiters now go with the batch that takes the last note. Notes are also written before any is deleted, so that etcd always has the newest move's record.

`LargeDecisions.AreNotConfirmedBeforeTheirLastNoteIsRecorded` was seen to fail without the fix.
