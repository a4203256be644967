# The commits of many tablets were applied in one turn

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13, as a suspicion
- Cost: after 2 MiB of commits, a shard's other tablets wait for the next turn

Each tablet may have 2 MiB pending, and `Replicas::Flush` and `Replicas::Tick` applied whatever had committed in all of them. When a slow
member caught up, one turn could take time in proportion to the tablets. A unit test showed forty large entries applied in one turn; a stall
of real processes was not reproduced.

Both now stop after 2 MiB. The remaining replicas keep their places for the next turn, which comes at once. One tablet's commits are still
applied together, and its window bounds those.

`LargeCommitsOfManyTabletsAreAppliedOverSeveralTurns` fails without the fix.
