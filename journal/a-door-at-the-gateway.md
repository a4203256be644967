# A door at the gateway

## The problem

A gateway forwarded all that its clients sent. At five times what the links carry, every auction waited behind all others until its time was up, and 3% of the capacity came back as whole auctions.
Among 60 and 90 machines the excess waited in the clients' connections instead: the median auction took 4.5 to 6.4 s, and the p99 was still 3 to 4 s when the load had been normal for 10.

[A first door](a-budget-for-a-full-link.md#a-first-door-at-the-gateway) either shut sound requests out in a fault, or gained little.

## What is built

`gateway/door` has the rules, and [the manual](../docs/clients.md#overload-and-batch-jobs) their effect.

- **It judges by the servers' answers**, which the client library counts. The first door timed the gateway's own results, so the sound keys of an auction looked as slow as its dead one.
- **It closes only once requests fail anyway.** That is why a load that can be carried meets no refusal. It costs the first 4 s of an overload.
- **A backlog in the sockets is a sign of its own**, by the kernel's time stamps. There the servers answer quickly, since a session already limits what it has in flight.
- **A connection's lone command on one slot always passes**, so a crowd cannot shut a simple client out.

## Measured

`./dev bench surge --limit links --kinds plain --servers 6 --capacity 3300`, unpinned, on a machine with a load of 50 to 90. Each row is one run of 30 or 40 s at five times, unless it says otherwise.

The capacity was found by steady runs of 20 s without a door: 3,024 keys a second had no failure, 3,360 lost 0.1% of the auctions, and 3,570 lost 13%.
Earlier figures were shares of 6,420, which direct clients get. A gateway sends half of the values over two links.

| the window | keys; whole auctions, % of the capacity | normal after, s |
|---|---|---|
| none | 51; 3 | 3.5 |
| keeps the mean round trip at 200, 100 and 50 ms | 71; 6, 84; 21 and 84; 65 | 4, 4.5 and 2.5 |
| fixed at 60 keys | 85; 71 | 2 |
| cut while a tenth of the answers are slow; grows by 2, 5 and 10% in 0.1 s | 92; 77, 93; 82 and 79; 65 | 2, 0.5 and 1.5 |
| the second of those, and opens if cuts halve the rate | 64; 19, 74; 40 and 63; 14 | 9.5, 4.5 and 4 |
| **as built**, three runs of 60 s | **88; 80.3, 88; 80.5 and 89; 80.9** | **0.5, 1 and 1.5** |

### Wrong guesses

- **The mean round trip shows the queue.** It shows only the attempts that were answered. The window grew to 1,200 keys while the mean stayed at 100 ms, since the rest were lost, refused by a full link, or waiting to be sent again.
  An answer is now timed from when its request was made, and a shard's `overloaded` counts as a slow one.
- **A rate that falls shows that cuts are in vain.** The rate before the door closes is up to five times the capacity: the own server answers through memory, and its values pile up on the way to the clients.
  Slowness that lasts 4 s without time-outs now only lets the window grow again.
- **The library knows what is in flight.** After a time-out a session sends keys singly, and only once it has read all its input. So hundreds passed a window of 70.
- **A window that is not full should stay as it is.** It then refused chance bursts for 6 to 11 s after the overload.

## Direct clients

A shard whose link was full closed a connection that it could not refuse fast enough, where `TRYAGAIN` is promised. Refusals had half of the input, and a refused write is as long as any. With stock clients at five times 6,420:

| | keys, % of the capacity | normal after, s |
|---|---|---|
| closed after 2 s | 81 | 7.5 |
| not closed | 93 | not in 12 |
| not closed, and served again after 2 s | 90 | not in 12 |
| not closed; refusals have three quarters of the input | 81 | 7 |
| not closed; all of it, two runs | 81 and 82 | 6.5 and 3.5 |
| no limit of their own; 60 s, in which the generator fell 2.2 s behind | 70 | 8.5 |

The more they may take, the less is served in a short surge. These are nine runs each of the 8 s in `test_full_links`, six of them while the host took much CPU time:

| refusals' share of the input | served, % of the capacity |
|---|---|
| half, and closed after 2 s | 82 to 91 |
| half | 90 to 98 |
| three quarters | 79 to 95 |
| no limit | 70 to 89 |

They now have 0.65, which lies between the second and the third, and was not measured itself.

## On CPUs it misses its goal

Three servers shared one CPU, a packet cost 60 µs, and there were 100 clients. These are single runs of 24 s on a quiet machine. Two more rounds were void, and with them the search for the capacity.
The door was a variant that is in the history: a connection that has pipelined within a second has no lone commands, and one that is often refused is left unread for 25 ms.

| offered, keys a second | door | keys in whole auctions, a second | normal after, s |
|---|---|---|---|
| 150,000 | none | 88,000, however late | not in 12 |
| 150,000 | that variant | 27,000 | 0.5 |
| 150,000 | only its rule for backlogs | 13,000 | 2.5 |
| 350,000 | that variant, with two other settings | 3,800 and 4,600 | 6 and 5.5 |

- **A prompt refusal costs a packet**, while a backlog is answered 16 KiB at a time. So most of the CPU time goes to refusals. The rest of 25 ms showed no gain.
- **Writes starve auctions.** Only auctions are refused for their age, so at 350,000 nearly all that was served were writes. And since refusals keep a connection empty, its next write counts as lone.

The program of 0.4.0, 0b3f750f, ran once on a quiet machine: `./dev bench surge --limit cpus --kinds plain`. The capacity was 525,000 keys a second. At five times that, 64% of it was served, 34% as whole auctions, and 6% on time.
No member changed. **Service was not normal again within the time that the benchmark watches**, and that was not traced.

## What stands in the way

- **The first 4 s** serve almost no auction, which is 7 points of a minute. Closing sooner would refuse bursts that can be carried.
- **Short deadlines.** The door lets answers take up to 0.2 s.
- **Short values.** A refused auction of 40 keys has a reply of 1 KB.

## The finer rules, as of 0.4.0

The manual leaves these out, since a user seldom needs them.

A gateway refuses nothing until requests are failing anyway. It then refuses some commands at once and whole, with `TRYAGAIN 200 overloaded`, so that the others are served whole. An `MGET` across slots has that error for each key.

| sign | what is refused | until |
|---|---|---|
| Requests time out, and for a second over a tenth of the servers' answers have taken 0.2 s | Commands beyond what the cluster answers in about that time. Reads that arrive together are taken or refused together. | none has been for 5 s |
| The `MGET`s of eight connections of one thread have lain in their sockets for 1.8 s | `MGET`s across slots that have lain there for 0.5 s | none has been for 2 s |

A dead server is no such sign. A batch job is never refused, nor is a command on one slot whose connection has nothing else under way.
