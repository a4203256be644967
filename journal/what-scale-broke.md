# What scale broke

The first runs on separate machines: cloud virtual machines with a tunnelled network. [scale.md](../docs/scale.md) has the results.
What we had feared did not happen: 1,000 servers formed at the first try, and the coordinator used a quarter of a core.

## Loading brought the cluster down

At 54f2829, eight generators began to load 50 M records into 1,000 servers, and seven gave up on `UNCERTAIN`. The log had some 4,000
repairs for broken links within two minutes. Keys went out in random order of slots, so each write and each of its copies had a packet to
itself, and the tunnel's one thread was at 99%. `gimbal bench --load` now writes in the order of the slots (48bee57). The one generator
that had survived took 97 s for its eighth; now all eight take 18 s.

That mends the loader, not the weakness. **Repair answers congestion with more traffic, and leaves more behind.** The cluster did heal
by itself, but the median server then had 15 peers and the worst 23, where each had begun with four; so there were that many more pings.
Nothing gathers them again. Holding repairs back when very many links break at once is the obvious next step, and is not built.

## Half a second of silence

False failovers went on at a gentle load, about one in ten seconds over 24 machines, each taking some of one machine's servers.
Our first guess was that whole machines froze, and the second that single virtual CPUs did. Small programs that only watched the clock, one on
each CPU, saw no pause over 150 ms in seven minutes. Another sent a UDP packet to the next machine every 20 ms, and saw gaps of
261, 263, 505, 506 and 524 ms, two of them in the very second of a repair. So it is the network, and [300 ms](who-is-down.md) is too short for it.

| option | |
|---|---|
| a longer time for everyone | not chosen: every real crash would cost more, on networks that do not need it |
| learn the time from the silences seen | not built: the first of each length still causes a failover, and the 2 s bound would depend on history |
| **`gimbal coordinator --grace-ms`** (dad9241) | chosen; it changes only when the coordinator acts, and nothing that safety rests on |

With 1,000 ms no server was wrongly declared down in ten minutes, and a crash cost 1.7 s, so there is no room for more within 2 s.
Links were still found broken twice. A 263 ms gap was seen at one of those moments; we suspect that TCP's doubling retransmissions and
[our redial](give-up-early-and-redial.md) stretch such a gap, but did not trace it.

## A move at 2.3 MB/s

Among 60 busy servers, with a median of 1.2 ms and a p99 of 13 ms, two moves of 58 MB took 25 and 23 s (fadbeaa), which is what the pacer's
smallest window gives. Four took under a second each once the load had stopped. The rule that [holds the median](pacing.md) moved the
same range under the same load in 0.7 to 1.7 s. On four quieter servers the two rules could not be told apart, so a small cluster would
never have shown this.

## The second hop

A stock client's p99 on the moving slots is 1.8x of steady with uniform keys. We suspected the bulk stream, but at a third of the speed
it is still 1.6x. With `--copy-first`, which has the stream and no priority pulls, it is 1.1x; with Gimbal's client, which reads from a
complete backup, 1.3x. Where a request is one round trip and little else, a second one nearly doubles it, and no pacing can help.
