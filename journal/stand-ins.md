# Stand-ins

**Problem.** No detector can tell a spell of stolen CPU time from a lasting limp within 5 s, and acting on the verdict copied everything that the server held. Among a hundred machines,
[118 verdicts in 22 minutes replaced eight servers](bugs/bug-stolen-cpu-time-passes-for-limping.md). [Cheap blips](cheap-blips.md) covered one silence of under 3 s, but not a limp, a second stall within 5 s,
a stall while catching up, a restart from a disk, or more than 2 MiB of changes in a slot.

**Decision.** Make the verdict cheap instead of right. Every write is on three of a tablet's members and donors, so while all of those are up, a copy adds no safety. The replacement is then a *stand-in*, which only follows the log.
Who stands in is a function of the map and the verdicts, worked out anew in each round, so no kind of proposal has to remember to carry it.

| option | |
|---|---|
| Wait longer before the verdict | Writes wait for the slowest member, and the promise is 5 s. |
| Take only the ownership away | Tried earlier. Writes stay slow. |
| A fixed wait of 60 s, and one server given up in ten minutes | Not built. A cluster of a few MB would be called unhealthy for minutes to save a copy of milliseconds, and 60 s is less than a second limp lasts. |
| **Wait in proportion to the copy's size** | Chosen: 20 s, and as long as the data takes at 100 MB/s. The same rate is the budget. A server of 33 GB is waited for six minutes, which outlasts three limps in a row. |
| Wait for every crashed server that has a disk | Not chosen. Only two copies run, and nothing says that it will be started. |
| **Wait while a new process says that it is loading** | Chosen. The repair begins at once, and rests from then on. By our figures loading takes about as long as a repair, and without the rest the repair would win that race and the balancer copy it all back. |
| Wait when two members are silent | [Still not chosen](bugs/bug-a-blip-of-two-machines-changes-the-layout.md): one copy is left. |

A server that relapsed used to be replaced for good. Stalls come at random, so one in twelve of those that come once a minute counted as a relapse. Now a relapse only doubles the time for which it must be well.
And a limp counts as a relapse only within about a minute, not an hour, since a server now gets its whole load back at once.

## What got worse

- After a verdict the status says `repairing` for at least 15 s, where a small cluster used to be healthy in one.
- Keys that are written meanwhile are held four times.
- A server that cannot bear its load fails up to four times before it is given up, not twice.

## Not built: one store for each slot

A member that is back still starts a second copy of each slot, and joins the two. Changes of any size now join without a whole copy, as long as they fit in memory and, with disks, two members have saved theirs.
[One store that is caught up in place](a-recovery-is-one-decision.md#for-catching-up-in-place) would also end the known issues about slots that do not fit twice. But its old records stop being a state that existed,
so it changes the files, the donors and the salvage together.

## The rules in 0.4.0

### When a server comes back

A member that a fault or a limp removes is an *absentee*, and keeps its copy. While it and all the other holders are up, its replacement is a *stand-in*: it takes every new write, and copies nothing unless [its tombstones grow too large](reserving-room-for-copies.md#memory-for-a-copy).
So every write is on three servers, though the status says `repairing`. Any further fault in the tablet ends that.

| an absentee | what is done |
|---|---|
| has been heard for 300 ms and is brisk, and its replacement has a quarter or more to go | it gets its seat back, and copies only what it missed; then the tablet gets its earlier owner, once the coordinator has reached that process at its `--host` |
| has restarted, or has crashed and been started again on its disk | the repair rests while it loads, for up to 30 s and 5 s more for each GB; then the same, at once |
| is started on its disk after the repair has ended, within ten minutes of its last write | it takes a backup's seat wherever it has a copy, and copies only what it missed. That backup is a donor until then. This needs the balancer to be on, unless copies share a machine |
| fails again before it has caught up, or within 5 s of its return | it must be well for 4 s, then 8, 16 and so on |
| has had a stand-in for 20 s, and 10 s more for each GB that it holds | it is given up, and its data is copied. No other server is given up for those 10 s a GB, so this copies 100 MB/s at most on average |

The balancer counts a stand-in's seat for its absentee, and so moves nothing to make up for the absence.
