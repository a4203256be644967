# Large reads waited at a server that was cut off

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

[The second connection for large replies](bug-a-crowd-shut-a-client-out-of-the-proxy.md) caused this, and it was never released. An owner lost its peers, but the proxy still reached it. Reads of over 64 KiB waited there until they timed out, though two other copies could answer.

A large read is not sent twice while a server that has it answers pings, and that held even after the map had dropped the server. It now starts afresh when no server that it awaits is a member any more, so it waits for the failover and no longer.
`MapsTest.ALargeReadLeavesAServerThatTheMapHasDropped` shows it.
