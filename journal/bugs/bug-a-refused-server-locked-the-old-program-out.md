# A new server that was refused locked 0.1.0 out of its files

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: in the upgrade from 0.1.0, a server that is stopped between its first report and its first map comes back as after a crash

New servers were started while the coordinator of 0.1.0 still ran, were refused, and got SIGTERM. The old program then exited with "has file format 3".

An heir that stops before it has seen a map adds its name to the stream, in case the map already has it. That block was the first in the new format.
A shard that has had no map now adds nothing to a stream that still ends in format 1.

Leaving the block out wherever no coordinator has answered would be wrong: without a secret, reports are sent before the answer to the handshake, and a coordinator may read them later.

Test: `Format1.AServerThatNeverGotAMapLeavesTheFilesToTheOldProgram`.
