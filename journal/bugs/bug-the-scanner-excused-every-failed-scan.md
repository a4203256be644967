# The simulator's scanner excused a failed scan whether or not a slot had left

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

When `SCAN` [learnt to fail](bug-sweeps-missed-slots-that-moved.md), the scanner was made to accept `ERR slots have left` and `TRYAGAIN` for want of a map,
without a condition. A server that failed every scan for no reason would have passed `swarm-compound`.

The scanner now follows the coordinators' maps. A node may fail a scan if it has lost a slot since the map that it had when the scan began. For its earlier
losses, and for having started without slots, it may fail only one scan, at its start. A process that has taken the node's address may give either error.

With `SweepGuard::TakeWarning()` changed by hand so that it forgot having warned, `swarm-compound` failed.
