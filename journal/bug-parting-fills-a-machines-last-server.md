# Parting copies can fill a machine's last server, and so stop all writes

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

Three machines ran two servers each, 49% full and slowly growing. One server got the SIGTERM of a rolling restart. Its neighbour was given a copy of every tablet, so that none would share a machine, and reached 98.4% of its budget.
Every write then got `OOM`, until the server was back and the balancer had moved data to it. With the balancer off that went on, although the status was healthy and the restarted server was empty.
`tests/known/scripts/one_restart_stops_all_writes_of_a_half_empty_cluster.py` shows it. It takes data that only just fits on what is left of the machine.

It is the price of [parting copies beyond 90%](bug-copies-shared-a-machine-in-a-healthy-cluster.md). While the server is away, either its neighbour holds all the data, or the crash of the other two machines loses some.
A lower limit for parting would bring that loss back, so we left the limit alone.

What lasts after the server's return could be mended, by evening out memory within a machine even with the balancer off. That has not been tried. It would also move data that an operator has placed by hand, unless the coordinator kept a record of which servers parting had filled.
