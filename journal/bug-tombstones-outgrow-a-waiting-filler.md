# Deletions take a filler that has no room past its memory

- Row: H17
- State: open
- Found by: the outside review of 3e19b13
- Cost: none

After two crashes in a full cluster, deleting long keys took a survivor to 1.56 times its `--memory`.

A deletion counts as free, but a copy that lacks the key frees nothing, and keeps a tombstone until it is complete. To charge the tombstones would refuse deletions, which are the way out of a full cluster.

**What we tried.** When the tombstones of fills that lacked memory took a 64th of a full server, their slots started again with an empty copy. That kept the memory within its limit, but [lost acknowledged writes](bug-fillers-threw-acknowledged-writes-away.md), so it was undone.

`tests/known/scripts/deletions_take_a_waiting_filler_past_its_memory.py` shows the bug.

`tests/known/scripts/deletions_take_a_full_move_target_past_its_memory.py` shows it for a move that passes ownership first. With the coordinator paused, the target reached 1.17 times its `--memory`.
