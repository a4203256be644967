# A machine that a cut leaves alone does not know the time

- Row: none
- State: open
- Found by: an independent model tester of the fix of J3
- Cost: none

The link between two machines was broken, and the third lost power. Each tablet went to one machine and was shown as `ok`. A plain `SET` worked, but `SET EX` and every write through the proxy failed until the fault had ended. On two machines the cut alone does that, after 5 s.

By reading: `ClusterClock::Vote` needs a vote from another machine while the shard has a peer on one. The peers across the cut stay peers, and their readings expire.

No fix has been tried. Leaving silent peers out would let one wrong clock end keys early beside a broken link, which [it once did](bug-a-wrong-clock-gained-from-a-broken-link.md). Left to try: a vote from the coordinator's machine.
`tests/open/scripts/cut_between_the_last_two_machines_stops_timed_writes.py` shows it.
