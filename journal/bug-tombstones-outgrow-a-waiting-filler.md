# Deletions took a filler that had no room past its memory

- Row: H17
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: when a slot starts again, the writes since its fill began lose their copy on that server until the slot is filled, and what had been pulled of it is pulled again

After two crashes in a full cluster, deleting long keys took a survivor to 1.56 times its `--memory`.

A deletion counts as free, but a copy that lacks the key frees nothing and keeps a tombstone until it is complete. To charge the tombstones would refuse deletions, which are the way out of a full cluster.

So when the tombstones of the fills that lack memory take a 64th of a full server, their slots start again with an empty copy from the present commit point. The answer to a priority pull for the copy before is ignored, since it could revive a deleted key.

The story is `deletions-keep-a-waiting-filler-within-its-memory`.

**What is left.** This is done only where servers that are down have already left the tablet's older writes with as few copies. In a move, or after every member has come back, it would make two more crashes lose acknowledged writes. There the tombstones are still stored whatever the room,
until the coordinator has given the copy to another server.

`tests/known/scripts/deletions_take_a_full_move_target_past_its_memory.py` shows that for a move that passes ownership first. With the coordinator paused, the target reached 1.17 times its `--memory`.
