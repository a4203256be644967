# A capped move filled its empty target with tombstones

- Row: none
- State: partly fixed
- Found by: an independent model tester
- Cost: a move exceeds its `--max-rate` while its tombstones are filling a server that has less than an eighth of its memory left for writes, or, if they are in the slot that is being pulled, less than the move still has to bring.

A move took 14 MB to an empty server of 64 MiB with `--max-rate 30K`, while a client wrote keys that soon expired. After 13 s the target was full, and most writes got `OOM`, with minutes of the move to go.

A slot that is being filled keeps the tombstone of every key that is deleted or expires, until it is complete. The move's reservation is for the records only, and the cap kept the slots from completing.

A fill now ignores its cap while its server is that short of room and its tombstones take more than a 16th of what it still lacks. Each slot that it completes frees its tombstones, and the cap holds again once there is room.
The tombstones are measured each second, so a server that loses its last eighth faster than that can still refuse writes for a moment.

`a-capped-move-does-not-fill-its-target-with-tombstones` fails without it. It also checks that the cap holds while the target has room.

## One large slot

An independent model tester then filled the target with a move of one large slot. Such a slot frees nothing until all of it has come, which takes longer than the last eighth lasts.
With 150 MiB going to a server of 256 MiB, and 8 MB/s of tombstones, the cap gave way after 8 s, and writes got `OOM` before the move ended.

The cap now also gives way while the server has less room than the fill still lacks, if the tombstones of the slot that is being pulled take more than a 16th of that.
The room then lasts as long as tombstones come more slowly than the records do. `a-capped-move-of-a-large-slot-does-not-fill-its-target` fails without it.
On real processes the cap then gave way early, as intended. But that machine's cores were starved, the pull was slower than the tombstones, and writes still got `OOM`. It was not run again on a quiet machine.

## Tombstones that outrun the records

A move beside requests takes at most 32 MB/s, and far less on starved cores. If the tombstones that come in that time do not fit beside the slot, the target fills up, with a cap or with none.
Writes get `OOM`, and the move may be sent elsewhere. If that is back to the source, which [cannot hold the slot twice](bug-catching-up-a-large-slot-fills-the-server.md), the slot stays at two copies and writes go on getting `OOM`.
We saw that last for the whole of a minute's run, with 45 MiB on servers of 64 MiB. `tests/known/test_memory.py::test_tombstones_do_not_outrun_the_move_of_a_large_slot` showed the refusals.

A filler cannot drop a tombstone while a pull could still bring the key's old record. To drop those of the part that has been swept would need a new kind of incomplete copy, for donors and disks too, and was not tried.

[Now](../a-bound-on-tombstones.md) they are measured as the server grows, such a fill goes as fast as a repair, and a write that finds no room waits for it. That test passes, and `writes-wait-for-a-move-that-their-tombstones-outrun` got `OOM` without the fix.

**What is left.** Writes wait only if at most 256 MiB are still to come, since each holds up its connection's reads too. Until then they get `OOM`.
