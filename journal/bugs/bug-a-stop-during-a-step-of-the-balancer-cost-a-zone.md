# A stop during a step of the balancer cost a tablet its third zone

- Row: none
- State: fixed
- Found by: CI, in `test_every_statefulset_rolls_under_load`
- Cost: that step is given up, with what its target had copied; not measured

After a roll of six servers in three zones and a crash, the test found a tablet in two zones, though the status had been `healthy`.
CI kept no logs. Eight such clusters on eight cores, with the status watched, were `healthy` with a shared zone in two runs. Their logs showed two causes. With three cores for a cluster, as in CI, only the first appeared, so that is the likely one.

## The product's

While a copy moves within a zone, the tablet has four members: the target, the one that it replaces, and one in each other zone. If one of those last two stopped or crashed, three were left, so nobody was recruited, and two of them shared a zone.
That takes no other fault, and a rolling update invites it, since the balancer is filling one server when the next stops. Six of the eight runs had it. The balancer parted the copies afterwards, but meanwhile the loss of that zone would have left one copy.

`KeptApart()` already exchanged such a member to gain a machine. It now does so for a zone too, but only in a step of the balancer, among servers that are in no doubt, and without giving up a machine or a complete copy.
An operator's move keeps its target, as before.

Tests: `RollingZones.AStopDuringAStepOfTheBalancerKeepsThree`, `ACrashDuringAStepOfTheBalancerKeepsThree` and `ARollAndACrashKeepThreeAtEveryMoment`. All three fail without the fix.

With three cores, repairs took a zone from a tablet 14 to 29 times in each of four runs before the fix, and never in twelve runs after it.
With one core for a cluster they still do, and the test then fails on late answers, with or without the fix.

## The test's

On busy cores a server stalls for long enough that a link is taken for broken. If the other server of its zone is stopping, the copy has to go to another zone. Five of the eight runs had that. In one more, a repair of three members shared a zone for a reason that the log does not give.
The balancer parts such copies, from 3 s after the last repair, a few at a time. `healthy` is documented to cover copies and machines, and not zones, so the test asked too early.

It now waits, within the harness's usual minute, for one status that is healthy, has all six servers up, and has every tablet in three zones. It prints what is amiss.
What it used to sample once is checked in every round, on virtual time, by `ARollAndACrashKeepThreeAtEveryMoment`. `CopiesPartAgainAfterALinkBrokeBesideAStop` shows the forced case and its end.

Making `healthy` cover zones was rejected: with the balancer off it would never come back, and the test's later status could still have met a later stall.
