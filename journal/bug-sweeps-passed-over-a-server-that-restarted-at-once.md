# Sweeps passed over the keys of a server that restarted before its failover

- Row: W18
- State: fixed
- Found by: an independent tester
- Cost: a restarted server refuses `SCAN`, `DBSIZE` and `FLUSHALL` with `TRYAGAIN` until the process before it has been declared down; each change of the map compares its address with every server's

A server was killed and started again at once. A client that swept every primary, and started over on any error, missed 217 to 390 of 1,000 keys in 12 restarts of 12. `FLUSHALL` said `OK` everywhere and left keys behind.

Until the failover every map names the dead process, so clients look for its slots at the new one's address. The new one had a map and owned nothing.
It [warned once](bug-sweeps-missed-slots-that-moved.md), the client loaded the same map again, and its second sweep passed.

The node now refuses these commands while its map has another live server with its address and with tablets. That uses no warning up, and the warning's ten minutes begin when the refusals end.
`story/a-node-refuses-sweeps-until-its-predecessor-is-replaced` fails without that, and the tester's script passes for both commands.
The simulator's scanner accepts the new refusal only from a process that has replaced the one that it meant to scan, as it already did the other two.
