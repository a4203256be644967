# Parting copies can fill a machine's last server, and so stop all writes

- Row: none
- State: partly fixed
- Found by: an independent model tester
- Cost: On three machines or more, a server that is 97% full passes copies to a neighbour on its machine, even with the balancer off, and whatever filled it. If no other copy can go, that moves ownership, or a tablet that an operator has just placed.

Three machines ran two servers each, 49% full and slowly growing. One server got the SIGTERM of a rolling restart. Its neighbour was given a copy of every tablet, so that none would share a machine, and reached 98.4% of its budget.
Every write then got `OOM`, until the server was back and the balancer had moved data to it. With the balancer off that went on, although the status was healthy and the restarted server was empty.
`tests/known/test_memory.py::test_a_restart_stops_no_writes_on_three_half_full_machines` shows it. It takes data that only just fits on what is left of the machine.

It is the price of [parting copies beyond 90%](bug-copies-shared-a-machine-in-a-healthy-cluster.md). While the server is away, either its neighbour holds all the data, or the crash of the other two machines loses some.
A lower limit for parting would bring that loss back, so we left the limit alone.

What lasted after the server's return is partly mended. `PlanRoomToServe` passes copies from a server that is 97% full to the emptiest on its machine, with the balancer off too.
That also helps after [a swap between full machines](bug-full-machines-never-swapped-their-copies.md), which left servers at 98.9% beside neighbours at 91%, where the balancer takes no step.
`AServerThatWasFilledToKeepCopiesApartGetsRoomBackWithTheBalancerOff` fails without it. The script still fails, because of the writes that are refused while the server is away and in the first seconds after its return.

A second tester showed that this did not always end after the server's return. A full server passed on only the copies that it had as a backup, and none of a tablet that an operator had just moved.
If it owned all its tablets and the balancer was off, writes got `OOM` for good beside an empty neighbour. Those copies now go too, if no other can, and a backup takes over from an owner that leaves.
`AServerThatOwnsAllItsTabletsGetsRoomBack` and `AServerWhoseTabletsHaveAllJustBeenMovedGetsRoomBack` fail without that.

The refusals while the server is away are open. With log members, parting could stop at 90% while it is expected back, and new writes would still be on three machines.
We judged that by reading, and did not build it: the older keys that now reach the third machine would stay on two, which trades a refusal for a loss.

Since [a leaver keeps the third machine](../keeping-the-third-machine.md), its neighbour is overfilled only if everything fits there. The test then passed at 47.0, 47.8, 48.4 and 48.9% full, in one run each.
Data that fits, and then grows while the server is away, can still fill the neighbour, so the bug stays listed.
