# One part of a move waited for another, which waited for its memory

- Row: none
- State: fixed
- Found by: the work of 67cd2af, which did not land
- Cost: in a move that lacks memory, clients may have to load the map more than once

Seed 15627 of `swarm-sigterm-memory` showed it at 3e19b13. The tablets of a move pass to the target together. One was complete and was held back for another
that lacked memory, while the first one's donors held the only memory that the other could get.

A move that lacks memory no longer holds its complete parts back. The story `a-part-of-a-move-does-not-wait-for-one-that-lacks-memory` fails without this.

The bug was found, and the fix first written, in 67cd2af, which did not land.
