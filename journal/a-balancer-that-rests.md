# A balancer that rests

**Problem.** Among [sixty machines](sixty-gateways.md) whose hosts took CPU time unevenly, the balancer took 2,855 steps in four minutes, and copied 4.8 GB during an overload.

**Wrong guess: that it judges by busy time.** [It counts requests](balancing-by-work.md). But it counted those that the *owner served*, and a gateway or Gimbal's client reads from whichever copy is near and quick.
So a quick server's slots looked hot, and cooled when they went to a slow one. Each step made the next.

## The causes, one by one

The first six were reproduced in the coordinator's model, among 18 servers (`tests/rest_test.cc`). Figures are changes of a slot's members, in one run each; all are now 0.

| cause | before | mend |
|---|---|---|
| Reads go to the quickest copy. | 6,319 in 60 s | Backups report their reads by slot. The sum belongs to the slot, and each copy is charged a third. |
| Servers are starved in turn, and serve 40 to 100% of what they are asked. | 4,194 in 60 s | The band that is left alone is three times the measured wavering. |
| One server falls behind for 10 s, looks idle, and is given more. | 364 | Being under one's share hurts nobody, so that waits 15 s. |
| All are saturated, and serve what they can. | 1,013, and 772 to undo them | In a turmoil only stark differences count: over 1.6 or under 0.2 of a share. |
| A zone is away. | it moved slots | That is a turmoil too, until the copies are back. |
| A hot range is read at all its copies. | the busiest server kept 2.3 of its share | The first mend; it is now under 1.2. |
| A stall makes a shard look saturated. Under Zipf it always has hot keys, so it gave up its slots. | 14 handovers in one second, among 12 real servers that were 15% busy | Only a key that is new is acted on at once, and any other after 3 s. **Here busy time was the cause.** |
| A server that was relieved for slowness looks well, and gets its slots back. | read from the code | It gets nothing for a minute. |

**Wavering** is the product of two surprises in a row, where their signs differ and chance does not explain them. A shift of the load surprises in one direction, so it does not slow its own relief, as a plain variance would.
By itself a server's own figure left 276 changes, and 120 when it rose faster: one can be high for three seconds before it has ever wavered. With the cluster's figure as a floor there are none.

Not built: a wait that grows as the difference shrinks, which would slow a quiet cluster too; and learning that wait from differences that heal by themselves, which learns nothing while the balancer is busy.

## At full size

Ninety servers with 3 billion records, one run, with the mends above but the one for hot keys. It took 570 steps in ten minutes that had a load, a move, a drain and two crashes. Its log showed two more causes, which the model then reproduced.

- **It copied 68 GB during the load.** Growth was expected to even out only until some server was 75% full, and this load ended at 80%. The first servers to get there held 1.29 of the mean. The limit is now 90%, where a server begins to use its room to serve.
- **It gathered, and then undid that.** Stand-ins for six limping servers added ranges, and the limpers were left out of the size that a new map would have. So the map seemed to have grown, and gathering gave one server 1.3 of its share of the ownership.
  Neither counts now, and gathering may not take a server outside the band.

[In the last run at full size](where-the-time-goes-at-full-size.md#what-stands-in-the-way) the first mend did not hold: one server reached 90%, and the balancer then chased the load. Nor is it known why the final check of all records, which reads them in order, drew 212 steps.

## Robbed machines under load

Every step of that run that failed requests had a server that lost 3.3 to 5 of its 8 cores to its host. Such servers were found limping after 10, 11 and 45 s, and once not in 48. At 1.35 M keys a second it took 3 s.

**Wrong guesses: that they were excused as busy, or as overloaded.** They sent 20 to 34 MB a second where the median sent 34 to 58, and their shards were busy for under 40% of the time. The likely cause is the bar itself:
under load the typical round trip was 6 to 8 ms, which puts it at 26 to 32, and theirs were 19 to 24 when they were found. The log does not have each period's figures.

So a server now reports its machine's stolen time. We replayed two rules over each machine's samples of each second:

| slow for 3 s, if | spells | those four |
|---|---|---|
| 40% is stolen, and twice the median | 111, against 35 verdicts | all |
| and it sends under 0.75 of the median | 59. At 1.35 M nearly all were of servers that had been ejected anyway. Ten were in the load, which had no verdict. | all, 8 to 40 s sooner |

The rule as built also asks for 1.5 times the typical round trip, in the hope of sparing those in the load. The samples have no round trips, so **that part is untested**. In the last run at full size only one verdict of 51 was clearly its own.
Servers that share one machine have the same stolen time, so it never applies among them.
