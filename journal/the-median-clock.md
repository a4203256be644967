# Keys expire by the median of the servers' clocks

**Problem.** An owner set and judged deadlines by its own wall clock, and logged each expiry as a deletion. One server of four was put 31 days ahead for 5 s.
In three runs 4,358 to 4,834 of 20,000 keys with 30 days to live were gone from all three copies, and the status stayed healthy. A clock that is behind does the same harm later, since
its deadlines are too early. Three copies protect nothing from a fault that one of them logs.

**Options.** Only the last was built.

| option | why not |
|---|---|
| Refuse a step of the wall clock against the monotonic one | It cannot tell a wrong step from the one that mends it, and misses a machine that boots with a wrong clock. |
| Have a backup agree to each expiry | A round trip for each expired key, and it does nothing for deadlines that are set too early. |
| Take the time from the coordinator | That is one clock again, and serving must not need a coordinator. |
| The median of each tablet's three members | Two of them can be on one machine, and so on one clock. `TIME`, the alarm and clients need a time that belongs to no tablet. |
| **The median of a shard's peers, with one vote for a machine** | The peers include the members of all its tablets, and it pings them every 50 ms anyway. |

**How it works** (`tablet/cluster_clock`). An answer to a ping carries the wall time. The reader knows only that it was shown between the question and the answer, so a reading is
an interval, which widens by 2% each way as it ages. The next reading narrows it, or replaces it if the two do not meet. The median is then this server's own clock, clamped to the median interval.

We first thought of taking each interval's midpoint. But a slow answer then moves the time of a server whose clock is right, and `PTTL` can exceed what was just set.
With the clamp, a right clock is used as it is. A wrong one is off by at most the width of the intervals: a round trip, and 4% of the time for which the peers have been silent.

Expiry stays linearizable for the old reason: a key is absent only once its deletion is logged, whatever time any member believes in.

| case | what happens |
|---|---|
| fields of hashes, scripts' `TIME`, `SLOTLOAD` | They ask the transaction for the time, as keys do. |
| loading from disk, and the cleaner | Neither reads a clock. Only a logged deletion removes a key. |
| a server that has not heard its peers | It has no time. A request that needs one is held, and nothing expires in the background. |
| two members on one machine | They have one vote, and the shard's other peers break the tie. |
| only two machines | Nothing tells which is wrong. Deadlines count from the later clock and are judged by the earlier, so keys live too long, and none too short. Both machines raise the alarm. |
| one machine | Each server has a vote, which helps only in tests. |

**What failed.** The first version let any first answer vote. `swarm-clocks` failed in 2 of 3,000 seeds, each at the server with the wrong clock, just after a cut. Its only readings had waited
in the network, so its intervals were hundreds of milliseconds wide. One key of 181 ms went after 12 ms, and another lived 390 ms too long. Now a first answer that took over 10 ms counts only with a second one,
which is asked for at once. Holding requests while the intervals are wide would have stopped them for good on a slow link.
By reading, we then saw that after [a standstill](a-clock-that-stood-still.md) the servers of the same machine answer first, with the same wrong time. So a vote also needs another machine, if the shard has a peer on one.
The stories `a-wrong-clock-gains-nothing-from-late-answers` and `a-frozen-machine-shortens-no-life` keep both.

A machine whose monotonic and wall clocks leap together, as when the counter beneath both jumps, carried its peers' readings along. With a leap of two hours and peers that were silent for 120 ms,
each leap deleted about 1,670 of 100,000 keys that had an hour to live. A reading and a vote now count for 5 s from the question, so the server has no time until its peers answer again.
A smaller leap could still end keys early by as much, [which is now 0.2 s](bugs/bug-a-small-leap-ended-keys-early.md). The story is `a-machine-whose-clocks-leap-ends-no-key`.

**Cost.** Each figure is the best of 200 batches of 10,000 calls.

| | before | after |
|---|---|---|
| judging a key whose deadline is not near | 26 ns | 33 ns |
| taking the time, to set a deadline or to store an outcome | 26 ns | 54 ns |

The first is cheap because the upper bound needs only the monotonic clock. On a busy machine, a pipelined `GET` of a key with a deadline took 525 ns of the server's CPU before (472 to 782, in 15 alternate runs) and 560 ns after (475 to 852).
One without a deadline took 514 and 535 ns, so that difference is within the noise.

**Tests.** `sim/stories/clock_stories.cc`, `swarm-clocks` and `tests/test_clocks.py`. The run that found the problem now loses 0 of 20,000 keys. With the median switched off, `swarm-clocks` fails in 17 of 100 seeds.
Five older stories stepped a backup's clock to make it disagree with its owner. The median now outvotes that, so they forge the answers to its pings instead.

**What is left.** Two wrong clocks among three machines outvote the right one. Nobody can tell that from one wrong clock. With two wrong among four, each server goes by its own, and keys can end early too.

## The rules in 0.4.0

### Clocks

**Expiry** **must** go by the median of the wall clocks of a shard and its peers, both to set a deadline and to judge it. Each answer to a ping carries the
peer's wall time, which the shard carries forward on its monotonic clock. The servers of one machine have one vote. If only two machines vote, deadlines
count from the later clock and are judged by the earlier. A request that needs the time **must** wait until two other servers have been heard,
one of them on another machine if it has such a peer. A first answer that took over 10 ms counts only with a second.
After a start or a stall, two machines that differ by over 10 ms wait up to 5 s for a third, if the shard has a live peer on one.

**A monotonic clock that has stood still** makes promises seem to last. So after it reads a connection, a shard compares that clock with the processor's counter. If the counter
has gained 10 ms, or lost 20 ms at once, reads **must** wait for promises that were asked for since, and the peers' times are read anew. `GIMBAL CLOCK ms` does the same for the reads of one connection, if the clock
has not reached `ms`. Gimbal's client sends it so that a standstill of over 150 ms shows.
