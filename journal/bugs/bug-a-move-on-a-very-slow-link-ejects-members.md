# A move between throttled servers on a very slow link can eject sound members

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

The servers ran for 25 ms at a time, and all their traffic, with that of the coordinator and etcd, shared one link with a buffer of 2 s. At 4 to 6 Mbit/s a move got links called broken, and members replaced, in 2 of 11 runs.
So it did in one of two runs in which the link dropped to 8 Mbit/s during the move. At a steady 8 to 20 Mbit/s nobody was ejected. Nothing was lost.

The counts were the same before and after [moves got their floor](bug-recoveries-and-rebalancing-crawl-on-starved-cores.md). The queue reached 0.6 s, which is longer than a ping may take, but we have not established why it grows so far.

It went away with [the pace at the sender](../a-pace-for-each-link.md), which sees the queue while the programs are stopped. The test failed in both runs before that, and passed in all four after, of five moves each.
`tests/known/test_slow_links.py::test_a_move_between_starved_servers_on_a_very_slow_link_ejects_nobody` keeps it.
