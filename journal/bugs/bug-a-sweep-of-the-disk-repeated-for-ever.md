# A disk's sweep repeated for ever

- Row: none
- State: fixed
- Found by: testing, during [the refused feature work](../the-refused-feature-work.md)
- Cost: a sweep waits for the backlog to drain before a large record

A slice of a sweep ends with a whole record. With a small backlog, one large record overfilled it, which ended the run. Every later run ended at the same place, so the disk never caught up.

Such a slice now waits until the backlog has room for it. `ShardDisk.CatchesUpThoughOneRecordNearlyFillsTheBacklog` failed before the fix.
