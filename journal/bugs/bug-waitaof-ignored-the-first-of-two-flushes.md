# WAITAOF counted hung disks after a repeated FLUSHALL

- Row: none
- State: fixed
- Found by: an independent model tester of disks
- Cost: a flush notes each of its slots in its connection; not measured

A `FLUSHALL` was repeated on a new connection, and found nothing left. `WAITAOF 1 2` then answered `1 2` from hung disks, which still had the keys.

A write that logs nothing stands for its slot's earlier writes, but the steps of a procedure were left out of that rule. A procedure now says what its steps do, and those of a flush count as writes.

`story/waitaof-covers-the-first-of-two-flushes` fails with `waitaof.overlooks_a_repeated_flush` planted.
