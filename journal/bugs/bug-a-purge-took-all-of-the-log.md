# A purge of fields took all of its tablet's log

- Row: none
- State: fixed
- Found by: an independent model tester of data types
- Cost: upkeep has at most 1 MiB in a log, where it could have 2 MiB

After a million fields had expired, every costly write to their slot got `TRYAGAIN` for 12 s. Each attempt first logged 256 purges, which filled the log, and was then held for room.

The expirer's share was counted only in entries. The round and the reviews now each have at most a quarter of the log's bytes. A slot whose reviews have taken their share goes on after the next commit, where it waited for the next round.
None of 247 `MSET`s was then refused.

The tests are `APurgeLeavesRoomInTheLogForCostlyWrites` and `APurgeThatHasTakenItsShareOfTheLogGoesOnAtTheNextCommit`.
