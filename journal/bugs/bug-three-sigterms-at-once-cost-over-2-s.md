# A tablet seemed to be out for 2.09 s when its three members were told to stop at once

- Row: none
- State: refuted
- Found by: the outside check
- Cost: none

In the run `sigterm-no-disk` with seed 633703 at f372464, one range had no success for 2.09 s after all three of its members got SIGTERM together. No answer was wrong.

The run's record shows that the tablet was slow, but not out. The check measures the gaps of one probe, which gives up on a request after 0.25 s. The cores were 98% busy, and one of the four servers that were left had come to own 29 of the 32 probed ranges.
It took 0.1 s or more for many requests, so that probe's writes timed out one after another, while other clients' were acknowledged.
Four ranges had a probe with a gap of over 2 s. Counting all clients, their longest gaps between acknowledged writes were 0.85, 0.63, 1.19 and 1.64 s, and between reads at most 0.60 s.

That run, repeated once at b58fc84 on cores that were 87% busy, had a longest outage of 0.26 s after the three signals.
In eight more tries, on five or six servers without disks and with one writer, all three members of a tablet got SIGTERM together, in half of the tries just after a move of it was ordered. No gap between two writes was over 0.06 s.
The story `three-leavers-at-once-cost-their-tablet-little` keeps watch on the case.
