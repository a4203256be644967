# Sweeps passed over the keys of a server that restarted before its failover

- Row: W18
- State: fixed
- Found by: an independent model tester
- Cost: a restarted server refuses `DBSIZE` with `TRYAGAIN` until the process before it has been declared down

**An address now [covers the slots that it has lost](../sweeps-cover-lost-slots.md)**, a predecessor's too, and a sweep waits until its node has the latest map. That ends the race. See the stories `a-node-sweeps-the-slots-of-its-predecessor` and `a-scan-waits-for-the-map-that-its-client-has`. The rest of this entry is about the earlier design, whose tests went with it.

A server was killed and started again at once. A client that swept every primary, and started over on any error, missed 217 to 390 of 1,000 keys in 12 restarts of 12. `FLUSHALL` said `OK` everywhere and left keys behind.

Until the failover every map names the dead process, so clients look for its slots at the new one's address. The new one had a map and owned nothing.
It [warned once](bug-sweeps-missed-slots-that-moved.md), the client loaded the same map again, and its second sweep passed.

The node now refuses these commands while its map has another live server with its address as the primary of some slots. That uses no warning up, and the warning's ten minutes begin when the refusals end.
`story/a-node-refuses-sweeps-until-its-predecessor-is-replaced` fails without that, and the tester's script passes for both commands.
The simulator's scanner accepts the new refusal only from a process that has replaced the one that it meant to scan, as it already did the other two.

At first any tablet of that other server counted. Another tester showed that a server which announces a sound one's address by mistake then stopped that one's sweeps for good, even as a mere backup.
`SweepGuardTest.AServerWithThisAddressStopsSweepsOnlyAsAPrimary` fails with the first rule. If such a server [has been given slots to own](bug-an-unreachable-server-was-given-slots.md), the refusals still last, since a sweep would miss them.
By reading, the narrower rule leaves one race: the dead process is only a backup, its owner is declared down first, and a client has that map before this node does. That is one more way to [W18](bug-sweeps-missed-slots-that-moved.md), and has no test.
