# A full cluster stayed at two copies after all its servers were back

- Row: H7
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: unmeasured; a repair may now take a server that only makes room beyond 90%

Two servers of a full cluster crashed, and came back 2 s apart. The first took copies of both, in the order of their slots. The tablets that still waited then had the second as a member already, and no room anywhere else.

Tablets with the fewest complete copies now choose first. And the balancer, which makes room for a repair by moving other copies, stopped at 90% of the taker's memory, although all the copies fit only at 98%. It now goes as far as a repair may.

Stories found two more ways in which such a repair did not end:

- A fill was granted its room up to the limit, and stopped some tens of kilobytes short, because of garbage that the cleaner leaves alone. By the coordinator's figures it fitted, so it stayed there. A server with a fill that has stalled past its middle now counts as a 128th fuller. The story is `a-repair-that-barely-fits-ends`.
- A step that made room was called off after 1 s for lack of memory, although its filler would have granted the memory after 5 s. It is now left to wait.

Afterwards the review's cluster healed in 14 s. `a-full-cluster-heals-when-its-servers-are-back` tells the same story with ten servers. It found both of these, but it also passes with the old coordinator, so the first two causes have no test yet that fails without their fix.

**It could still happen.** In the independent run at f372464 one tablet was short of a copy 40 s after all servers were back, and it was in one of our two runs as well. There were two more causes.

- The step that made room was the first that fitted, in the order of the slots. That was a few slots for a server at 99%, again and again, while another server had 10% free.
- Steps were planned up to the taker's very limit, from an estimated size. They were refused or stopped short, were called off, and were planned again.

All the giver's tablets are now looked at. A step that leaves its taker some slack, even if the copy is a quarter larger than it seems, comes first, and then the one that frees most of what is needed.
A third cause was [a copy that bounced](bug-a-copy-bounces-between-full-servers.md), and so kept the balancer from making room at all.

`swarm-of-full-clusters` is the review's script in the simulator. Seed 4 failed before these changes, one of 24, and 200 seeds passed after them. The script passed in both of two runs.

The memory swarm hid all this, since it deleted data down to 90% before it demanded healing. While no server is missing it now deletes only until the data, with [what donors hold](bug-donors-hold-what-their-fills-need.md), is within the 63/64 that writes may fill.
