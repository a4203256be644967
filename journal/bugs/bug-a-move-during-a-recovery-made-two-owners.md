# A move during a recovery gave a tablet two owners

- Row: L3
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: the map records each recovery (a field added in format 4); a tablet cannot be moved until its first owner after the loss has a complete copy

While `gimbal accept-loss` or `recover` was still copying, a tablet's three members were cut off just as a move to three other servers began. The target
started without sealing them. Both sides acknowledged writes, and one side's were lost.

The permission to go on without a log was one flag, which every proposal inherited until the tablet settled. So it also covered the epochs that served after the loss.

The map now records a `Recovery`: the epoch in which the loss was accepted, and the servers that were down then. `Tablet::HasGivenUp` is true only for an earlier
epoch whose members are all among those. The choice of a log, the decision to seal, and both tests for a lost log use it. An epoch that was given up is skipped
even if one of its members answers. We first let such an answer count, and Spin showed that two attempts could then choose different logs while a member kept the first.

`story/an-accepted-loss-covers-no-later-epoch` was seen to fail with the old rule planted (`loss.covers_later_epochs`), as was one of 150 seeds of the new `swarm-of-losses`. The model
has `-DLOSS`, and finds the same bug as `LOSS_COVERS_LATER_EPOCHS`.

One case remained, which we thought had no fix; [the membership lease](../the-membership-lease.md) has since mended it for a minority. If the servers that were given up are in fact all running, and reach each other and some clients but nobody else, they go on serving.
They cannot tell that from the failure of every coordinator, through which they must serve. The manual tells the operator to stop one of them first.
