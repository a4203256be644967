# A repair crawled on servers under a CPU quota

- Row: H6
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: one more field in `Echo`, which format 3 does without; the effect on requests during such a repair is unmeasured

On servers that ran for a quarter of every 100 ms, a repair of 80 MB was 7% done after 21 s.

The flow controller took the long round trips for a full link and cut the window to 4 KiB, and each second it asked for nothing until eight quiet probes had been answered.

A shard now notices from its late timers that it is kept off its CPU, and says so in its echoes. While either end is, a repair's window has a floor, and does not wait for quiet probes. The floor rises towards 1 MiB as long as pulls wait at most a quarter longer than they
did without it. A fixed floor was not tried: on a slow link it would be a standing queue in front of writes and pings. So on a congested link a repair still has only the floor of 4 KiB for each round trip.

The floor has since been [given to moves too, with another rule](bug-recoveries-and-rebalancing-crawl-on-starved-cores.md).

The story is `throttled-servers-repair-at-a-useful-rate`.

Afterwards the review's repair of 83 MB took 3 s.
