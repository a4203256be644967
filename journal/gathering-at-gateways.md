# Gathering at gateways

An auction's cost is its packets. A gateway lets many auctions share them, but its clients inherit whatever it does badly.

## Runs

The library may repeat any request, so it gives those in flight no order. One connection's commands for a slot must keep theirs.

| option | |
|---|---|
| One at a time | It was so for each key: 2,000 `INCR`s took 2,000 round trips. |
| Each write names the outcome that must come before it | Reads and failed writes leave no outcome, and servers of 0.3.0 could not do it. Not built. |
| **One `TRANSACT` for all that wait** | One round trip and one outcome for up to 128. |

A transaction's writes share a version, so a run ends before a write to a key whose version it has shown, and takes no script. That was not enough: the simulator's judge failed 11 of 760 runs,
since two `INCR`s had raised a version by one, which leaves no version for the first. With `INTURN` the owner now logs a filler for each further write. Servers of 0.3.0 cannot, so there a run has one write.

A run that is refused as a whole is halved.
If its outcome cannot be learnt, the reads before its last write are `UNCERTAIN` too, since a repeat might see the writes behind them.

## Tracks

At 25,000 writes a second for each server, three copies of 75 s are 5.6 M outcomes on each. The gateway has had nearly every answer within milliseconds.

Telling the slot which outcomes to delete would add a tombstone to each write, and still need a fence against late attempts. Instead a write takes the lowest *track* that is free in its slot,
and its outcome overwrites the track's last. The number in that record is the fence. Sixty gateways then leave 49,000 records on each server for each track that is in use.

There is no moment at which a whole cluster changes its format, so the mark of a track is a syntax error to 0.3.0. An old server can thus never run such a write a second time,
and a client uses tracks only when all its servers know them.

## Shared reads

A read joins an equal one only while no attempt of that has left, so the answer is from after both began. The longer a link gathers, the more join.
One key then bore 500,000 reads and 60,000 writes a second from 4,000 plain clients, on three servers of eight shards with no failure: the median took 10 ms and the p99 38.
That is one run of 3 s (`./dev bench hot-key --cases rate/plain --generators 6`). It was not run without sharing.

## Ticks that follow the queue

Replication's ticks went by a shard's load, and a client held back only reads. On 60 machines the shards were 18% busy while the network was full, so writes had a packet each.
Both ends now keep the running median of what round trips take beyond their links' least (`base/queueing.h`), and wait a multiple of that. With no queue nothing waits.

All figures below are from a quiet machine of 32 cores (`./dev bench gateways`): 60 servers of one shard share 20 CPUs, and 300 clients have ten. Steps last 2 s.

The first trials had plain clients at all 60 gateways, and one run each. At 20,000 auctions a second:

| | median; p99, ms | packets for an auction |
|---|---|---|
| 0.3.0, a proxy beside each server | 37; 100 | 46 |
| gateways, without the new ticks | 38; 98 | 49 |
| with them | 33; 74 | 44 |
| with twice the tick, and one for reads too | 21; 55 | 43 |

A gateway that has 333 auctions a second for 60 links has little to gather. So the later trials enter in one zone, where 100,000 a second would be a gateway's full rate. Again one run each, at 20,000:

| | median; p99, ms | packets for an auction |
|---|---|---|
| with the ticks | 39; 942 | 32 |
| with twice the tick, and one for reads too | 18; 56 | 36 |
| fixed ticks: 2 ms for reads, and 4 for writes and the log | 15; 46 | 36 |
| the same, and each thread sleeps for 0.5 ms between turns | 10; 20 | 41 |

**The wrong guess was that a wait in proportion to the queue would empty it.** It settles where the CPUs are saturated and the queues long, since only a long queue buys a long tick.
Fixed ticks did better with *more* packets, but would cost a light load milliseconds.

## Beside 0.3.0: the goal is missed

Three runs of each, in turn, entering in one zone. Each cell has the median run's median, and then the three p99s, in ms. A dash was not reached, or not tried.

| auctions a second | 1,000 | 12,000 | 16,000 | 20,000 |
|---|---|---|---|---|
| Gimbal's client, at 0.3.0's servers | 0.51; 1.2, 1.0, 1.1 | 1.2; 4.0, 3.1, 3.3 | 2.3; 11, 6.2, 6.6 | 4.7; 57, 78, 21 |
| Gimbal's client, now | 0.52; 1.1, 1.1, 1.3 | 1.3; 3.6, 3.4, 3.4 | 2.4; 6.6, 6.2, 7.1 | 5.1; 20, 244, 46 |
| 0.3.0's proxies | 0.96; 2.1, 1.9, 1.7 | 6.0; 20, 22, 19 | 11; 37, 42, 34 | - |
| **gateways** | 0.89; 1.8, 1.9, 2.5 | 7.4; 19, 32, 25 | 13 and 17; 39, -, 41 | - |
| *not kept:* a steep tick for each of a gateway's links, and rests between its turns | - | - | 11; 29, 36, 39 | 19; 514, -, - |
| *not kept:* the same at the shards too | - | - | 11; 25, 40, 33 | 17; 49, -, - |

The goal was twice the client's rate within a p99 of 30 ms. **Gateways have about three quarters of it, and no more than 0.3.0's proxies**: the new ticks gain nothing that this machine can show.
At a light load an auction takes 0.37 ms longer than a direct one, where the goal was 0.2. The steep ticks (eight times the queue beyond 0.3 ms, up to 4 ms) lie within the noise.

Here the direct clients' work is on ten other CPUs, and the gateways' on the servers' twenty. At 12,000 a gateway also has an eighth of its full rate, so its packets are still nearly empty.
Whether the ticks help where the network binds, which they were made for, needed [many machines](sixty-gateways.md): they do.

## What binds

A profile at 35,000 auctions a second, which is past saturation, with 14 packets and 570 µs of the servers' CPUs for each:

| | in the kernel | in Gimbal and its libraries |
|---|---|---|
| shards | 32% | 27% |
| gateways | 16% | 23% |

- **Half is no longer packets.** A key costs a gateway about 3 µs, spread evenly over some thirty functions: it has two large objects, in the session and in the library, and three processes share each CPU's cache.
  The bare model spent 217 µs on a whole auction. Since then [an `MGET` is one object in both](an-auction-is-one-object.md), and [threads keep a beat](a-beat-on-a-saturated-cpu.md).
- **Wake-ups** are 15% of all the time, on the gateways' threads alone.
- **Writes.** Without them 40,000 auctions a second had a median of 3.8 ms and a p99 of 9.4. A plain client sends each in a packet of its own, and its next `MGET` waits behind the reply.

Four small cuts were made together: a key's slot is computed once and not three times; a turn's reads share one node of the timers' tree; a connection is not woken for a key in the middle of its `MGET`;
and a read skips the table of commands. With the shared reads, a proxy in front of three servers spent 105 to 119 µs on an auction where 0.3.0's spent 139 to 144. That was on a very busy machine, where 0.3.0's fell behind.

Not tried: passing writes through the zone's own copy, and replies in the packets of the other direction's requests.
