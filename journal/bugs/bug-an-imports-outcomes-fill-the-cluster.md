# The outcomes of an imported file fill the cluster

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: once its outcomes have taken their share, an import or a restore stops with an error if a failover leaves a write's outcome unknown; it asks each shard for `INFO` once a second

[Naming a file's writes](bug-a-repeated-load-undid-a-later-write.md) brought this in. Each command keeps its outcome for 75 s, so the memory that they take depends on the number of commands and the size of their replies, and not on the data.
A file of `SET … GET` over 10 MB of keys got another client `OOM` on servers of 128 MiB within 15 s. Small plain `SET`s over 50,000 keys took 93 of 134 MB in 55 s. The refusals last until the outcomes expire.

The names stay, since without them an import can undo an acknowledged write. But the tool now adds up the outcomes that it has left in the last two minutes, and gives them a quarter of what the fullest server has free. Beyond that its writes
go with no name and are never repeated, as they did already after an `OOM`. Waiting for the outcomes to expire instead would have let that file through at about 30 MB in two minutes.

The file above now loads in 36 s, and none of the other client's 1,097 writes was refused. `test_an_imports_outcomes_take_only_a_share_of_the_free_memory` fails without the fix. Each tool counts only its own outcomes, and one that is not told the servers' memory has no bound.
