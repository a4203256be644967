# A capped move filled its empty target with tombstones

- Row: none
- State: fixed
- Found by: an independent tester
- Cost: a move exceeds its `--max-rate` while its tombstones are filling a server that has less than an eighth of its memory left for writes.

A move took 14 MB to an empty server of 64 MiB with `--max-rate 30K`, while a client wrote keys that soon expired. After 13 s the target was full, and most writes got `OOM`, with minutes of the move to go.

A slot that is being filled keeps the tombstone of every key that is deleted or expires, until it is complete. The move's reservation is for the records only, and the cap kept the slots from completing.

A fill now ignores its cap while its server is that short of room and its tombstones take more than a 16th of what it still lacks. Each slot that it completes frees its tombstones, and the cap holds again once there is room.
The tombstones are measured each second, so a server that loses its last eighth faster than that can still refuse writes for a moment.

`a-capped-move-does-not-fill-its-target-with-tombstones` fails without it. It also checks that the cap holds while the target has room.
