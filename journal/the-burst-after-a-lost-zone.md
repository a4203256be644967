# The burst after a lost zone

**Problem.** Among 18 servers, the [bad day](a-bad-day.md) misses 0.1% in one spot. From 0.62 to about 0.77 s after a zone falls silent, nearly every auction is late. That alone is 0.1% of the day's 120 s.
The guess was that 30,000 waiting writes are released at once, and should be worked off in turns. **The guess was half right, and the cure was wrong. Nothing here was kept.**

## Where the time goes

`./dev bench bad-day-18 --records 2M --unit 1.5 --events steady,zone-loss,zone-return` on a quiet machine of 32 cores, with `perf record -g` at 2 kHz. One run; the mean of the twelve survivors.

| ms of a server's CPU, in 150 ms | in the silence | in the burst |
|---|---|---|
| committing the inherited entries: 7 to store them, 7 to answer their writers | 0 | 18 |
| the map and peers' messages, mostly seals and installs | 2 | 16 |
| writes that were held or sent again | 0 | 4 |
| the disk's thread, and the cleaner | 0.4 | 7 |
| the gateway ends its requests | 0 | 4 |
| *sending, receiving and polling* | *80* | *48* |
| *the shard's thread in all* | *138* | *143* |

So a failover costs each survivor about 50 ms, and its CPU has 12 to spare. It gets the rest from larger batches, which is to say from longer queues. The cost is spread over many functions, of which `memmove` is the largest, with 9 ms.
Each survivor is in 18 of the 72 handovers, each of about 230 slots and, at this rate, 370 writes. A tablet's reads wait from its seal until its start, through several of those queues, and an auction reads from two fifths of the tablets.

The C++ client's generators are full too. Each has 44 clients, whose replies and maps add 35 ms, and it falls 40 to 80 ms behind. But the plain clients' generators are half idle, and nearly as many of their auctions are late.

## The options

Late auctions in the event's first 3 s, to the nearest ten, in the same command. Each kind sends about 64 in 20 ms. The variants ran in turn, on two machines. Profiled runs, and two from which the host took over 1%, are left out.

| | through gateways | the C++ client | most were late from, to, s |
|---|---|---|---|
| *first machine:* as it is | 460; 450; 340 | 400; 550; 410 | 0.62 to 0.68, 0.76 to 0.84 |
| seals take turns, over 80 µs for each waiting entry | 620; 520; 470 | 730; 490; 400 | 0.66 to 0.70, 0.88 |
| the same, until the read leases end | 610; 560; 630 | 620; 660; 580 | 0.64 to 0.68, 0.90 |
| *second machine:* as it is | 430; 260 | 480; 320 | 0.62 to 0.68, 0.76 to 0.80 |
| one verdict on the whole zone | 380; 420; 280 | 560; 440; 300 | 0.62 to 0.64, 0.72 to 0.82 |
| that, and links that never wait for a congestion tick | 370; 340; 280 | 370; 330; 340 | 0.62, 0.72 to 0.78 |
| that verdict, and clients that gather for 1 ms at most | 260; 300 | 400; 470 | 0.62 to 0.68, 0.72 to 0.84 |
| that verdict after 0.3 s, so with half the backlog | 280; 240 | 340; 230 | 0.32, 0.40 to 0.46 |

- **Turns made it worse.** Each new owner put its seal off by a share of the spread, while the old epoch went on serving reads. The C++ client's auctions were late by less, but just as surely, and for longer.
  Spread over 200 ms, the work is still more than the spare time, and some tablet is always between seal and start. The spread cannot be longer, since reads stop 0.9 s into a silence.
- **One verdict gained nothing.** Each server reports at its own moments, so the six verdicts come up to 100 ms apart. Joined, the burst began sooner and lasted as long: the work sets its length, and not the verdicts.
- **Neither kind of gathering is the cause.** Both grow with the queues, and might have prolonged them. The differences are within those between runs.
- **Half the backlog is about a quarter fewer,** so much of the cost is for each slot or tablet. It would also make a silence of 0.4 s replace a whole zone, which [the grace](one-failure-detector.md) is there to prevent.

## What is left

The burst must be shorter than about 70 ms for the gateways' day to fit, or hold up no read at all. The first needs a handover at half its cost, from a dozen small savings: one item on the disk for a range of slots,
prefetching for inherited entries, and no copies of the log in seals and installs. The second needs members that go on reading between seal and start, which is a change to the protocol.
