# Costly requests starved a proxy's shared connection

- Row: none
- State: fixed
- Found by: `test_proxy.py::test_every_command_at_its_largest_harms_nobody_else`
- Cost: after a large read of a multiplexed connection, the next costly request can wait for as long as the last one ran

A costly request runs early if a turn has run nothing else. Since a multiplexed write is no longer forwarded to its own thread, nothing queues between two reads of that connection, so there was such a turn after each.
The connection got one read for each costly request. Behind 200 transactions of 23 KB, a bystander's `SET` took 1.65 s, against 0.29 s before that change, and the test failed in 7 of 9 runs on crowded cores.

A large read now keeps the next costly request to its usual time. The same `SET` took 0.09 to 0.11 s in three runs.

Giving the ready lane 150 turns instead of 16 changed nothing. The error's text had misled us: a request that times out with no trouble of its own shows the latest of any other.
