# Reset connections passed for a crash

- Row: 1
- State: fixed
- Found by: reading the bound on tombstones
- Cost: after a crash that takes the witness too, a full filler without a disk keeps its tombstones, so [M10](bug-tombstones-outgrow-a-waiting-filler.md) applies there too

A member was cut off by a network that reset its connections. Its replacement was full, and many keys were deleted. The network was mended just as the other two members crashed, and the slot never answered again. This was never released.

The coordinator took 2 s without a connection for a crash. The filler then [gave up its span](../a-bound-on-tombstones.md), which was all that led from the live member's copy to the present.

Only the witness's word counts now, and the map's `has_hung_up` is gone. No better sign exists: a firewall that answers with resets looks exactly like a port on which nobody listens.

`story/reset-connections-prove-no-crash` failed with 3 seeds of 3 before. It replaces `a-waiting-filler-needs-no-witness-of-a-crash`, which demanded the unsafe step.
For the same reason, `test_deletions_leave_a_waiting_filler_within_its_memory` passes only where the witness lives, and is an expected failure where it is killed.
