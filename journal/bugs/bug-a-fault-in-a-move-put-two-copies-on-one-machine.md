# A crash or a SIGTERM in a copy-first move put two copies on one machine

- Row: none
- State: fixed
- Found by: reading the code
- Cost: what the move had copied to the member that is passed over is copied again, to another machine; unmeasured

A copy-first move has more than three members, and its target may be on the owner's machine. When a backup crashed or was told to stop, repair kept three of the remaining members, since that needs the least copying.
So it kept both the owner and the target, although a server on a third machine had room. The same happened among the six members of a move with `--new-backups`.

`KeptApart` now exchanges a member that shares a machine for another of the move's members, or for a recruit with room, if that gains a machine. It keeps the owner and two complete copies, and the one that goes stays a donor.
It is not applied when a filler is replaced for lack of memory or because it is not heard.

The tests are the three whose names have `InACopyFirstMove` in `src/coordinator/tests/machines_test.cc`.
