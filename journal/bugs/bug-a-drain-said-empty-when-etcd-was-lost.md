# A drain said that the server was empty when etcd was lost

- Row: 52
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: one more request for the status before a drain that waits; not measured

The power failed while `gimbal drain s3` waited, and a coordinator came back with an empty etcd before the servers did. The command said that s3 held nothing, and exited with 0, though its disk had 9 tablets.
A script that then disposed of s3 would take away a disk that `gimbal recover` needs. No loss was shown.

**Cause.** The command counts the server's copies in the status, and takes a server that is not listed for one that has been replaced and forgotten. Without a map, every server has no copies.

**Fix.** The command fails if the cluster has had a map, and the status that ends the wait has none. It asks for the status before it gives the order, so a loss just after the order is noticed too.
Refusing every status without a map would break a drain before `gimbal init`, which is allowed. Waiting on would gain little, since the drain itself was lost with etcd.

**What it does not check.** By reading, the command still believes any status that has a map, also an old snapshot's from before the server got its copies, if no server is back yet to show that it is old. That was not tried.

`tests/test_drain_command.py` plays a coordinator's statuses in a fixed order. Its four cases with a lost map fail without the fix. The tester's script, on real processes, now gets exit code 1.
