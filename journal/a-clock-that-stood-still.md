# Guards for a server whose clock stood still

**Problem.** A member answers reads by itself while it holds promises, which are leases on its monotonic clock. A hypervisor may stop that clock with the machine.
An owner was frozen so for 3 s and was replaced. When it woke it answered a read with a value that had been overwritten. That showed in 3 of 3 runs when its peers' packets were dropped, and in 0 of 3 when they waited in its sockets.

## No local read can be safe against every clock standing still

Take two runs. In one, a request arrives at a member that holds its leases. In the other, the machine stops just before, with all its clocks; the others replace it and take a write; then it goes on, and the same request arrives first.
The machine sees the same in both. If it answers the first without asking anybody, it answers the second too, wrongly. So it needs either a round trip for each read, or a clock that did not stop: one of its own, or its client's.

**Options.** The first three were compared on paper.

| option | |
|---|---|
| A round trip for each read | Sound, but it gives up local reads, which are what auctions need. |
| Move the server's clock forward by what the counter shows | A clock that jumps forward is unsafe for the *giver* of a promise. A guard may only shorten what the holder believes. |
| Have the client's warning end the leases of the whole shard | Any user could then hold up everybody's reads. |
| **The processor's counter** | Built: `shard/standstill_watch`. |
| **The client's estimate, for its own connection** | Built: `GIMBAL CLOCK ms`. |

Both guards do the same thing: the request then needs promises that were asked for after the alarm. So a false alarm costs one round trip, and neither clock has to be a good one.

**The counter** is read once after each read of a socket, and in each turn, not for each request. That is enough: if the leases held after the request had arrived, no later epoch had committed before it was sent.
The shard learns the counter's rate from the monotonic clock, as the median of five periods, so a standstill does not change it. A gain of 10 ms raises the alarm, which is within a promise's margin.
The shard then also drops its readings of [its peers' wall clocks](the-median-clock.md), since they are behind by the standstill.

This helps only where the counter runs on while the monotonic clock stops. We tested it with a faked clock, and not under a real hypervisor. Where the kernel's clock is that counter, the two stop together.

**The client** says what the server's clock should show, less 50 ms, before a request, and at most every 100 ms on a connection. So it catches a standstill of over 150 ms and a round trip, unless it was frozen too or has never spoken to that server.
Replacing a server takes 420 ms, so a shorter standstill does harm only to one that was already cut off. Sending the estimate with every read would close that too, but would add a command to each.

**What failed.** `swarm-clocks` found two holes in the first version, in 2,500 seeds. A server that was frozen 98 ms after its start gave a stale read, since its first period of 250 ms had not ended; the periods now begin at 2 ms.
And a backup went on using the time that its owner had told it just before the freeze, and so showed a key that had expired. `OneJustAfterTheStartIsSeen` and `a-frozen-backup-shows-no-key-that-has-expired` keep them.
A later campaign found a third: an owner that woke told a backup its old time before it had looked at the counter (`a-frozen-owner-keeps-no-key-alive-at-a-backup`).

**Cost.** A check of the counter takes 15 ns. Three processes that shared one core, and so kept losing it, made 144 million checks each in 30 s with no false alarm.
These are the servers' CPU times for a request on a busy machine, as the median and the range of alternate runs, with [the median clock](the-median-clock.md) included.

| | runs | before | after |
|---|---|---|---|
| `GET`, 200 in a pipeline | 15 | 514 ns (452 to 658) | 535 ns (471 to 600) |
| `GET`, one at a time | 15 | 48.8 µs (40.9 to 57.6) | 47.7 µs (42.4 to 60.7) |
| 200 of Gimbal's clients, with 60 reads a second each | 5 | 42.7 µs (39.0 to 45.1) | 44.0 µs (43.0 to 45.9) |

Each difference is within the spread of the runs, so a cost of a few percent is neither shown nor ruled out.

**Deadlines** were not guarded at first, since refusing the writes that had waited would turn each false alarm into an `UNCERTAIN`. [They now count the standstill](bugs/bug-a-write-outlived-its-deadline-at-a-frozen-machine.md).

**Tests.** `sim/stories/clock_stories.cc` has a story for each guard, and `tests/test_clocks.py` has the frozen owner, which fails at 60206d1. With the counter ignored, `swarm-clocks` fails in 24 of 100 seeds.
The client's guard is tested in two halves, in that story and in `AServerWhoseClockHasStoodStillIsToldBeforeTheNextRead`, since a test cannot stop the real counter.
