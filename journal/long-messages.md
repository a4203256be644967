# Long messages go in pieces

## The problem

Pings shared one queue with log entries. With values of 1 MB on links of 200 Mbit/s, a ping waited behind several tablets' windows of
2 MiB, for longer than the 200 ms after which a peer is called silent. The coordinator re-formed tablets for broken links, and each
handover put more megabytes on the same links.

Reading the code showed two more faults of the same queue. An `Install` after a merge carries the pending entries of every part, and
could pass the 64 MiB that a peer accepts. And a connection was closed when 64 MiB were waiting, which a few tablets with large entries
can reach without any fault, and would reach again after dialling.

## Options

Only the last was built.

- **Count any bytes from a peer as an answer.** That shows one direction only, and promises still need their pongs in time.
- **A connection of their own for pings.** That doubles the connections, and the pings no longer test the one that entries use.
- **Let pings overtake on the same connection.** One entry can take longer than the timeout by itself, so long messages go in pieces of
  32 KiB. The kernel would hold megabytes of those, so `TCP_NOTSENT_LOWAT` keeps it to two pieces beyond what is in flight.

Pieces also lift the limit on a message. What remains is a limit of 1 GiB, and a `static_assert` that the largest merge is below it.
A short message on an idle connection is still encoded straight into the stream's buffer.

## What overtaking broke

The protocol repeats an `Install` or a `Seal` when a later ping has been answered, taking that as proof of a loss. Once pings overtake,
it would add a copy of a slow `Install` every 40 ms. So the queue drops a message while one with the same subject is waiting. A full
queue now drops new messages too, and the connection stays open for pings. The protocol already allows both losses.

## Measurements

Five servers on one busy machine, each peer port shaped to the rate, and 128 clients writing values of 1 MB for 20 s. The figure is how
often a tablet was re-formed for a broken link, in one run each.

| | 200 Mbit/s | 100 Mbit/s | 50 Mbit/s |
|---|---|---|---|
| pieces of 128 KiB, no limit in the kernel | 86 | | |
| pieces of 128 KiB | 0 | 12 | 79 |
| pieces of 32 KiB | 0 | 0 | 20 |

We feared the cost of small pieces on a fast link, and could not find it. On loopback, three servers spent 3.4 to 4.7 ms of CPU on a write
of 1 MB before the change, 4.1 to 4.5 ms with pieces of 128 KiB, and 3.5 to 3.7 ms with 32 KiB, in three runs each.

## A window for each connection

A ping still waited behind what TCP had in flight. At 100 Mbit/s the shaper held up to 1 MB of that for one port, and the round trip was
up to 144 ms. At 50 Mbit/s the result depended on luck: two runs re-formed tablets 56 and 0 times, and the second had silences of up to 749 ms.
A separate connection would wait in the same queue, so entries are now paced by the delay that they cause (`io/peer/send_window`).

| option | why not |
|---|---|
| `SO_SNDBUF`, set from the kernel's round trip | It turns the kernel's own tuning off for good, and `wmem_max` usually caps it below what a fast link needs. |
| `SO_MAX_PACING_RATE` | A ping would be paced too, behind two unsent pieces. |
| a window over `SIOCOUTQ` | Nothing wakes the sender when it opens, and a delayed acknowledgement would stall it. |
| **receipts from the peer** | Built. One small message for every 32 KiB wakes the sender, and measures the same round trip that pings have. |

With the window, three runs at 50 Mbit/s re-formed no tablet. Their longest silences were 206 ms, 370 ms and under 200 ms, on a machine with a load of about 60.

At first pings counted against the window. With 6,000 tablets a ping is tens of kilobytes long, and on a crowded machine a failover then stalled for a minute, most likely because pings alone
kept the window full and no seal was sent. They now count only towards the receipts.

## A link of 1 Mbit/s

A server whose incoming link is cut to 1 Mbit/s under load answered clients after up to 3.0 s. Its queue is 620 ms long, and the server then held each
request for a further 1.5 s. A shard now takes the delay of its quickest peer's pings off that time. Taking it off once cut the late answers from 854 to 319,
in one run each. It is now taken off three times, since a request may cross the link to connect, to be sent, and to be sent again.

**The 2 s are still missed there, and the server cannot mend the rest.** The queue stayed full and dropped packets even after the server had lost its tablets, when about two thirds of the bytes came from clients.
A `PING` is never held. On a new connection it took over 2 s in 5 of 40 tries, and up to 3.01 s: two crossings take 1.24 s, and a lost SYN adds a second. The test of this case
therefore reports an expected failure if that server's answers are late and every other promise holds.

Later the same test found the server's slots unavailable for 2.1 s, on a crowded machine. Its peers had called it silent within half a second. But each old answer that came out of the queue ended the silence,
and made the coordinator take the network for unsteady, so no link was called broken for 1.8 s. An answer that is too late to renew a lease now leaves a silent peer silent.
The story `a-trickle-of-late-answers-hides-no-broken-link` failed in 4 of 4 seeds before that, and in none of 20 after.

## Not settled: the window and a failover in the largest map

The test of two crashes among 6,144 tablets, which allows 2 s, has not passed since the window was added. These are all the runs of one afternoon on a shared machine, some of them side by side, so they show little.

| | seconds until every slot served |
|---|---|
| before the window (3e19b13) | 1.8, 3.0, 3.7, 2.3 |
| with it (5207aed) | 2.7, 3.6, 17.4, 2.4 |
| with the window never full | 2.1 |
| seals and installs repeated more and more rarely | 2.9, 2.2 |
| short control messages take none of the window | 2.7, 3.2 |
| both of those | 2.3, 1.9, 3.5, 3.5 |

The suspicion is that a busy peer's late receipts shrink the window, and that seals which wait in the queue are sent again because pings overtake them. No variant showed a clear gain, so none was kept.
