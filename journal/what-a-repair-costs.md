# What a repair costs on a shared CPU

**Problem.** Among the 60 servers of [the bad day](a-bad-day.md), 42 to 48% of the C++ client's auctions were late while a lost zone was repaired, where 0.3.0 had 14%. The repair filled the CPUs, and yet did not end.
Two changes had made it [yield](a-repair-yields.md) or [wait](sharing-a-cpu.md), and nobody had asked what the time went on.

**It goes on sending one packet at a time.** Larger bursts cure most of it, but **are not in the program**: they lengthen the queue on a slow link, and two tests failed beside them. The regression stands.

## Method

`./dev bench bad-day-60 --events move,zone-loss,zone-return`, on quiet machines of 32 cores, with `perf record -e cpu-clock -F 499 -g` on the twelve CPUs of the two zones that stay.
The script and the switches are in the history, as `trial/`. No run on those machines had a wrong answer or a bad record, and `gimbal check` passed.

Do not leave out `zone-return`. The lost machines then cannot read their records back, which the report counts as wrong answers.

## Where the time goes

The repair begins about 3.5 s after the loss. Each column is one run.

| % of each CPU | seconds 1.5 to 3 | seconds 4 to 8 | those, with bursts of 16 KiB |
|---|---|---|---|
| timer interrupts, and the packets that they send | 1.2 | **11.5** | not among the ten that grew most |
| the shards' background work: listing, sending, receiving, indexing, saving | 0.4 | 4.5 | 6.7 |
| the pagers | 0 | 3 to 5 | 5 to 7 |
| the disks' threads | 1 | 2 | 2 |
| idle | 16 to 20 | 1 to 4 | 6 to 10 |
| *tablets repaired after 5; 8; 11.5 s, %* | | *0; 4; 13* | *1; 31; 100* |

No link binds: each survivor has about 35 MB to fetch, which one bare stream carries in 20 ms. Map changes and redials were not among the functions that grew.

[The pace of a link](a-pace-for-each-link.md) sends a burst of 0.1 ms, so that no request waits longer behind one. Under 15 MB/s that is one packet, with a system call, a timer and an acknowledgement of its own.
A pace grows only while it is used, and these connections are bound by their CPUs: the median one had a pace of 9 MB/s, and had sent 1.3 MB in over 3 s.
The timer's work is outside the shard's slices, so bulk data's share does not count it. Loopback hides all this, since its packets have 64 KB.

## The options

**Each figure is one run**, and a star marks one under the profiler. Compare only within a machine. The event lasts 12 s, so a slow repair has most of its cost still to come.

| | % late: plain; C++ client | repaired after 11.5 s, % | a move, MB/s |
|---|---|---|---|
| *first machine (e1b8e01c)* | | | |
| as it is | 73; 59\* and 71; 52 | 13; 19 | 16; 16 |
| the shard sleeps while its relay waits, as in the rest of this group and the next | 74; 66\* and 72; 58 | 11; 13 | 13; 14 |
| waits for the CPU do not count, and the least share is 1/8: about as before ff8f2539 | 77; 67 | 58 | 37 |
| chunks of 128 KiB, for 32 | 72; 63 | 39 | 29 |
| a least share of 1/128, for 1/32 | 39; 5.6 | 6 | 10 |
| *second machine (04e77da7)* | | | |
| **bursts of 16 KiB, or of 2 ms if that is less, wherever no core is spare** | **28; 4.6**\* | **100** | 29 |
| 1/128, without the bursts | 23; 4.5 | 3 | 11 |
| 1/128, with them | 7.2; 1.8 | 5 | 16 |
| that, but the shard does not sleep | 11; 2.5 | 27 | 15 |
| 1/128, with bursts of 32 KiB or 8 ms | 14; 3.2 | 12 | 20 |
| 1/256, with those | 2.7; 1.2 | 1 | 27 |
| 1/128, with no pace at all | 31; 3.5\* | 29 | 11 |
| *third machine (3083066f)* | | | |
| as it is | 67; 40 | 22 | 15 |
| **the bursts, only while requests take over an eighth of the shard's time** | **41; 10 and 41; 15** | **98; 98** | 24; 27 |
| that again; void, with 1.8% stolen | 64; 16 | 77 | 26 |
| that, and the shard sleeps; void, with 1.9% | 72; 31 | 81 | 26 |

A smaller share is no cure: it leaves the cluster with two copies many times as long. Only the bursts made fewer auctions late *and* ended the repair.

## Why the bursts were not taken

`test_a_repair_uses_a_slow_link_and_builds_no_queue_on_it` demands a median queue under 1 ms on 20 Mbit/s. These runs had one CPU each, of an overloaded machine. The first three forms also had the sleeping shard, so they do not say which change is to blame.

| bursts | that test failed | |
|---|---|---|
| as they are | 0 of 62 | At most 19% of a run's samples were over 1 ms. |
| larger wherever no core is spare | **1 of 7**, with 6 ms | |
| only while a connection uses under a quarter of its pace | **1 of 20**, with 5 ms | It never played the day. |
| that, and only from a pace of 8 MB/s | 0 of 51 | One run had 49% over. Its one day was void, and its median pace was under the 8. |
| only while requests take an eighth of the shard (4fb8edc2) | 0 in at least 10 | That test has no requests, and none of its 11,958 samples chose larger bursts. |

The last form is the one to go on from. With a spare core it never acts, and a move ran at 1,496 MB/s for 1,329. Two things kept it out:

- **A busy server with no spare core pays on a slow link.** In short moves over 40 MB/s, p99 went from 3.8 to 13 ms, and late auctions from 1.5 to 16%. Over 140 MB/s the first form read 1.8% for 1.5. Each is one run, and all but the first were void by their shams.
- `test_a_limping_server_is_replaced[capped_link-5]` failed once in three, with 14 s. That case needs a quiet machine, and [has read so before](bugs/bug-a-limp-near-the-limit-is-found-late.md). But the run's log was not kept, so the bursts are not cleared.

**A flaw to mend first.** A glance credits a connection with two bursts that may await their acknowledgement. With bursts of 2 ms, that makes an unused pace look used: in a unit test it grew to 80 MB/s, though under half of it was used.
Part of the gain above comes from that, since it lifts the pace to where bursts are large. It probably also causes the queue on slow links. The right burst follows from what the *link* carries, which a sender that is bound by its CPU never learns from its pace.

## Wrong guesses

- *A spinning shard is the cause.* With no spare core a shard watches its relay's descriptor, which stays ready while bulk data has used its share up. So it cannot sleep, and in a trial with CPU time to spare the shards went from 40 to 90% of it, while the relays' work took 2%.
  That is a real waste, and 28a86d44 ends it. But full CPUs have no idle turns to spin in, and the table shows no gain, so it was left out.
- *Faults on fresh memory.* They are the third cause: 1 to 7% of a CPU, and most in a machine's first day.
- *[The copying is probably not that load](a-repair-yields.md#the-share-of-a-shards-time).* It is, by its packets.

**ff8f2539 stays, without a good reason.** It made repairs on shared CPUs about four times as slow, and moves over twice, for 58 to 66% late against 67. Undoing it was only imitated, once, and would not have cured the lateness. Measure it again with the bursts.

## What stands in the way of 0.1% among 60

The day has 120 s, so its whole allowance is 0.12 s in which every auction is late.

1. **The repair's packets,** as above: 40 to 59% of this event, or 4 to 6% of the day.
2. **The CPUs are over 80% busy without the zone, before any repair.** Sending packets takes 37% of them, and system calls 55% in all. So any copying that ends soon makes some auctions late: 5 to 15% with the bursts, and 28 to 41% through gateways.
3. **The failover.** In every run that is not void, 16 to 24% of the C++ client's auctions were late in the event's first second, and 20 to 29% through gateways. That alone is 0.13 to 0.2% of the day.
   The run that hardly repaired at all still read 2.7; 1.2.
4. **The zone's return** read 1.6% or more in every one of these runs, and [the reload](sharing-a-cpu.md) is untouched.
