# WAITAOF made a returning backup skip writes

- Row: none
- State: fixed
- Found by: an independent model tester of disks
- Cost: a backup that has not heard of a commit asks its owner before it syncs, which adds a round trip to a `WAITAOF` that needs its disk; a former member with a disk logs one more item for each slot after a handover; neither was measured

A backup stalled, or was restarted, and the next epoch committed the writes that had not reached it. Their clients sent `WAITAOF`. The backup came back without those writes, in a cluster that was called healthy: it gave stale reads, and lost the writes once it was the owner.

There were two mistakes. The connection noted an inherited entry's own version as a commit point, though only the start of the inheriting epoch is one. And a shard took a `SyncQuery` for news of a commit, and advanced its sealed copy to that version without the entry. It then pulled only what came later.

- A commit now reaches the waiting request as a `ProvenCommit`, a type that an entry's version does not convert to. `Copy::CatchUp()` takes only that.
- A query changes no copy, which also protects from servers of 0.2.0 during an upgrade. A backup asks its owner and then answers. A sealed copy counts for as far as a load would take it, and learns the rest from the next owner's `Outcome`.
  This also ends a lead: a live backup could apply, on such a query, entries that the other half of a split had abandoned.

`story/waitaof-lets-a-returning-backup-catch-up` shows the first mistake, and `story/a-query-about-an-entry-changes-no-copy` the second. Both fail with `waitaof.takes_an_entry_for_a_commit_point` planted.

The swarms already compared all copies at their end, but none sent `WAITAOF` beside a stall. `swarm-of-returns` does. Of 40 seeds, 18 fail with this bug planted, 21 with that of format 1, and 1 with the owner that tells of a commit too early.

Copies that differ stay so. In one run 0.2.0 left 16 slots stale at a backup. After an upgrade, [the documented steps](../../docs/operations.md#finding-and-mending-copies-that-differ) found all 16 and mended them. `tests/test_mending.py` runs those steps.
