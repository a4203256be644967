# A replica relayed a pipeline's reads singly

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a relayed read and its reply have one more field; not measured

A replica that lacked the slot was sent 1,000 reads of one key, 4 ms from the owner. Each waited for the reply to the one before, so most were refused.

Reads of one key must keep their order, and two that are relayed separately need not: either may be lost and sent again. So the first read that a connection has waiting in a slot now takes along those behind it, up to 255 and 64 KiB.
The member answers them in order for as long as `SharedReader` can, and the replica uses the replies up to the first read that has left meanwhile. A member of 0.2.0 answers only the first.

`story/a-replica-relays-a-pipeline-together-and-in-order` fails without the fix.
By reading, large reads still go singly, and so do those of a slot that has a guarded write pending when they arrive.
