# A full cluster stayed at two copies after all its servers were back

- Row: H7
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: unmeasured; a repair may now take a server that only makes room beyond 90%

Two servers of a full cluster crashed, and came back 2 s apart. The first took copies of both, in the order of their slots. The tablets that still waited then had the second as a member already, and no room anywhere else.

Tablets with the fewest complete copies now choose first. And the balancer, which makes room for a repair by moving other copies, stopped at 90% of the taker's memory, although all the copies fit only at 98%. It now goes as far as a repair may.

Stories found two more ways in which such a repair did not end:

- A fill was granted its room up to the limit, and stopped some tens of kilobytes short, because of garbage that the cleaner leaves alone. By the coordinator's figures it fitted, so it stayed there. A server with a fill that has stalled past its middle now counts as a 128th fuller. The story is `a-repair-that-barely-fits-ends`.
- A step that made room was called off after 1 s for lack of memory, although its filler would have granted the memory after 5 s. It is now left to wait.

Afterwards the review's cluster healed in 14 s. `a-full-cluster-heals-when-its-servers-are-back` tells the same story with ten servers. It found both of these, but it also passes with the old coordinator, so the first two causes have no test yet that fails without their fix.

The memory swarm hid all this, and still deletes data down to 90% before it demands healing.

**It can still happen.** The review's script passed once after the fix, but in the independent run at f372464 one tablet was short of a copy 40 s after all servers were back, with all of them 98% full or more.
The cause has not been looked for. `tests/known/scripts/full_cluster_never_heals_after_two_crashes.py` is that script.
