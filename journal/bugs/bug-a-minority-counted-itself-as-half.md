# A minority counted itself as half of the servers

- Row: none
- State: fixed
- Found by: an independent model tester of a review's leads
- Cost: with no coordinator, and half of the listed servers down already, one more failure stops the rest

One of seven servers was down when three others were cut off, and came back on the other side. The three were half of the six that their map had as up, so they kept [their lease](../the-membership-lease.md).
After `accept-loss` they gave a stale read and acknowledged a write that was lost.

The half is now of all names in the map. That alone would stop a cluster that was shrunk by over half within the last hour, once its coordinators failed, so the votes of all live servers are enough too.
Servers that first join after the cut are in no map that the others have. In both cases half of the servers or more were cut off, which remains a known issue.

Test: the story `an-island-counts-the-servers-that-were-away`.
