# Legal requests made a sound link look broken

- Row: P9
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: none

Costly reads at a backup, together with large writes, got tablets re-formed for a broken link. The shard read 64 KiB of a link in a turn,
and a turn can hold a costly request, so pings waited behind entries in its own socket. A turn [now reads up to 1
MiB](bug-pings-starved-the-failover-of-many-tablets.md) of an urgent link. `OneTurnReadsMoreThanOneBufferOfAnUrgentLink` fails without that.

The other half is open. When clients write values of 1 MB far faster than links of 50 Mbit/s can carry them, a ping waits behind what TCP
has in flight, and the link is called broken. The remedy would be to [pace entries](../long-messages.md#limits) by the delay that they cause.
`tests/known/test_slow_links.py::test_large_writes_do_not_make_a_slow_link_look_broken` shows it.

In one run of that script on a crowded machine, tablets were re-formed 169 times, and writes failed until 35 s after the load had ended.

We tried a simpler bound: a kernel send buffer of 256 KiB on urgent links, by `ReserveSendBuffer(128 KiB)` in `PeerLink::Introduce`. In one run each, on a crowded machine, the re-formings at 50 Mbit/s fell from 124 to none.
There were still 62 at 20 Mbit/s, and 694 at 10 Mbit/s. Writes of 1 MB over loopback were no slower. Two crashes in the largest map took 1.25 s to survive with it and 1.3 s without in the one quiet pair of runs, and 4 to 7 s either way in the others.
It is not in the program. It only narrows the bug, it limits every link to 256 KiB a round trip, and the fault tests have not been run with it.

We then built a limit that adapts: each link's send buffer was set to what the link had delivered in 70 ms and two of its shortest round trips. At 50 Mbit/s the re-formings fell from 82 to none, in two runs; at 20 Mbit/s there were still 36.
**It is undone, because it was worse than the bug.** A tester let the round trip between servers rise to 80 or 120 ms, with bandwidth to spare. The limit took that for its own queue and fell to its floor,
and 65 to 100% of 10,000 small writes a second failed, where with Reno none had failed before. On links that were long from the start, each burst had to climb again, and most of a pipeline of 1 MB writes was refused.
A limit from only the last 20 ms had earlier caused an outage of 28 s on starved cores. What is left to try is a limit that stops falling when a cut has not shortened the round trip.

A change that was later undone [knew full links](bug-an-overload-got-sound-members-replaced.md) by their late answers, and for ten minutes afterwards gave 30 s to a link that still answers. The script's round trips are just about at its limit of 180 ms.
In the one run of three in which it noticed them, no tablet was re-formed, and writes were back 2.3 s after the load. The other two had 136 and 235 re-formings and took 45 s or more, as did the program before (185 to 249). One more run, with a stricter rule that did not notice them, had 617 and took 140 s.
A lower limit would take a cluster with long round trips for congested for good.
