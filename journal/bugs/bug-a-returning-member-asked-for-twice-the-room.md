# A full member that returned asked for the room to hold each slot twice

- Row: none
- State: fixed
- Found by: the work of 67cd2af, which did not land
- Cost: none

Seed 9393 of `swarm-sigterm-memory` showed it at 3e19b13. The member was sent only the changes, but each sweep was admitted as if it brought the whole slot.
So the member was taken to lack memory, and its seat went back and forth.

A sweep of changes needs no such room until it has brought an eighth of the slot. The story `a-full-member-that-returns-is-sent-only-the-changes` fails without this.

The bug was found, and the fix first written, in 67cd2af, which did not land.
