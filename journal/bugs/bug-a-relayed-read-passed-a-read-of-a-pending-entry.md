# A relayed read gave an older value than the read before it

- Row: none
- State: fixed
- Found by: the simulator, in `swarm` and `swarm-collections-with-disks`, before any release had the relay
- Cost: such a read waits for its connection's earlier requests

A read at a backup saw a pending write, and waited for its commit. The backup then left the tablet, so the same connection's next read of that key was relayed to the owner, which read past its own pending write.
The connection got the new value, and then the old one.

A read that follows another is now not relayed while any request awaits a commit in its slot. It goes back to its connection, which sends it again once the earlier ones are answered.
The story `a-relayed-read-follows-a-read-of-a-pending-entry` fails without the fix.
