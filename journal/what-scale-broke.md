# What scale broke

The first runs on separate machines: cloud virtual machines with a tunnelled network. [earlier-runs-at-scale.md](earlier-runs-at-scale.md) has the results.
What we had feared did not happen: 1,000 servers formed at the first try, and the coordinator used a quarter of a core.

## Loading brought the cluster down

At 54f2829, eight generators began to load 50 M records into 1,000 servers, and seven gave up on `UNCERTAIN`. The log had some 4,000
repairs for broken links within two minutes. Keys went out in random order of slots, so each write and each of its copies had a packet to
itself, and the tunnel's one thread was at 99%. `gimbal bench --load` now writes in the order of the slots (48bee57). The one generator
that had survived took 97 s for its eighth; now all eight take 18 s.

That mends the loader, not the weakness. **Repair answers congestion with more traffic, and leaves more behind.** The cluster did heal
by itself, but the median server then had 15 peers and the worst 23, where each had begun with four; so there were that many more pings.
Repairs are now [held back in congestion](sitting-out-silences.md).

## Half a second of silence

False failovers went on at a gentle load, about one in ten seconds over 24 machines, each taking some of one machine's servers.
Our first guess was that whole machines froze, and the second that single virtual CPUs did. Small programs that only watched the clock, one on
each CPU, saw no pause over 150 ms in seven minutes. Another sent a UDP packet to the next machine every 20 ms, and saw gaps of
261, 263, 505, 506 and 524 ms, two of them in the very second of a repair. So it is the network, and [300 ms](who-is-down.md) is too short for it.

| option | |
|---|---|
| a longer time for everyone | not chosen: every real crash would cost more, on networks that do not need it |
| learn the time from the silences seen | not built at first; [a form of it](sitting-out-silences.md) is now the default |
| **`gimbal coordinator --grace-ms`** (dad9241) | chosen; it changes only when the coordinator acts, and nothing that safety rests on |

With 1,000 ms no server was wrongly declared down in ten minutes, and a crash cost 1.7 s, so there is no room for more within 2 s.
Links were still found broken twice. A 263 ms gap was seen at one of those moments; we suspect that TCP's doubling retransmissions and
[our redial](give-up-early-and-redial.md) stretch such a gap, but did not trace it.

## A move at 2.3 MB/s

Among 60 busy servers, with a median of 1.2 ms and a p99 of 13 ms, two moves of 58 MB took 25 and 23 s (fadbeaa), which is what the pacer's
smallest window gives. Four took under a second each once the load had stopped. The rule that [holds the median](pacing.md) moved the
same range under the same load in 0.7 to 1.7 s. On four quieter servers the two rules could not be told apart, so a small cluster would
never have shown this.

## Sixty servers are no slower; sixty correspondents are

Each of 60 servers saturated at 0.65x of each of 6. We suspected the slowest machine, and replication to more peers. To tell, we ran
ten clusters of 6 and one of 60 on the same machines, and varied which generators talked to which servers
([the figures](earlier-runs-at-scale.md#60-servers)). Ten small clusters lose nearly as much as the large one when every generator talks to
every machine, and the large one gets it back when each talks to six. The network's tunnel batches packets for each pair of machines,
and takes most of the CPU. Nothing was changed in Gimbal: its own part is 6 to 14%. Later its client learnt to [fill its packets](fuller-packets.md).

## Repairs that never ended

The same 60 servers had one core each. A move of 64 MB took 41 s, and after a double crash 20 tablets were still repairing nine minutes later,
with no load for eight of them (72b672a). One filler had received 1.5 GB, and kept 34 MB. Two faults had met:

- Background work had just been made to [wait for an idle turn](only-when-idle.md). Without a spare core the shard does the bulk I/O itself,
  and the socket that was waiting for that work made every turn look busy. Such descriptors no longer count.
- The slow donors' pulls timed out, and were asked again behind the ones given up, which the donor still answered in order. So every
  answer came too late. A pull now names the oldest that is still awaited, and the donor drops the rest.

We read both from the code and the sockets' counters, and fixed them together, so we cannot say how much each did.

## The second hop

A stock client's p99 on the moving slots is 1.8x of steady with uniform keys. We suspected the bulk stream, but at a third of the speed
it is still 1.6x. With `--copy-first`, which has the stream and no priority pulls, it is 1.1x; with Gimbal's client, which reads from a
complete backup, 1.3x. Where a request is one round trip and little else, a second one nearly doubles it, and no pacing can help.
