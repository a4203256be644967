# The outcomes of an imported file fill the cluster

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

[Naming a file's writes](bug-a-repeated-load-undid-a-later-write.md) brought this in. Each command keeps its outcome for 75 s, so the memory that they take depends on the number of commands and the size of their replies, and not on the data.
A file of `SET … GET` over 10 MB of keys got another client `OOM` on servers of 128 MiB within 15 s. Small plain `SET`s over 50,000 keys took 93 of 134 MB in 55 s. The refusals last until the outcomes expire.

The fix stays, since without it an import can undo an acknowledged write. What is left to try is to bound the bytes of outcomes that an import has left in the last 75 s.

`tests/known/scripts/import_outcomes_fill_an_empty_cluster.py` shows it.
