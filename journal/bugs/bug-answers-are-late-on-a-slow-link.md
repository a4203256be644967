# A server whose link is nearly silent answers after more than 2 s

**Still open. The giving way that is described below (6b852077 to 24948164, and 2ffc9bf7) is not in the product, nor are its tests.** In its one full run of the tests, a server on a capped link was not replaced within 60 s.
The host took a quarter of the CPU time then, and the same test later failed without it, so it is probably sound. Bring it back after a run on a quiet machine. `tests/known/test_slow_links.py` is again expected to fail.

- Row: P5
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: while a server's link has a queue of 25 ms or more, and for some seconds after, it holds requests for as little as 0.75 s, a silent peer is found up to 0.1 s later, and its load takes up to 21 s to be reported; once most of its peers have been silent for 1.4 s, it holds a new request for only 100 ms

With one server's link capped at 1 or 5 Mbit/s under an ordinary load, its answers took up to 3.5 s. That broke row 23 of the check from outside.

## The causes

We had blamed the link, and then the move's data. A record of every packet at the capped server, in the scenario `limp-link`, showed three other causes.

1. **The server filled the link by itself.** Its reports to three coordinators took 1.1 to 1.8 Mbit/s. Those and its pings go by the clock, on thirty connections, so TCP hardly slowed them. At 5 Mbit/s its queue dropped a fifth of the packets.
   Now `tablet/log/link_queue` measures the queue by the pings. While there is one, statistics are sent more rarely, and only every second or third ping. Reports of liveness and of links keep their times.
2. **Replies lost the race for the queue.** When a machine's own queue refuses a packet, Linux tries again at the socket's next write, or after half a second. Peers' sockets are written to all the time, and a reply has no write behind it.
   Now `io/net/unsent_output` pushes such replies, before the peers' output. This does not help where a switch drops them.
3. **A hold of 1.5 s left no time for one loss.** Holds now end earlier by six times the queue's delay, and by 0.75 s at most. That includes those that began before the queue did.

Each row adds one change. A cell has one figure for each run, on three crowded cores. The client gives up at 2.3 s.

| | 5 Mbit/s: the slowest answer, s | requests made of that server | 1 Mbit/s: the slowest answer, s | answers over 1.5 s |
|---|---|---|---|---|
| before | 1.63, 2.01 | 2,918, 2,242 | 1.83, 2.32 | 1, 51 |
| pings and statistics give way | 0.57, 0.51 | 5,359, 5,014 | 2.26, 2.30 | 11, 31 |
| holds end earlier | | | 2.31, 1.75 | 4, 4 |
| replies are pushed | 0.61 | 4,685 | 1.35, 1.25, 1.10, 1.12, 1.56 | 0, 0, 0, 0, 9 |

`src/shard/slow_link_test.cc` tests the first and the third. Only `limp-link` tests the second.

## What is left

**A link that is flooded from outside.** If peers send a server dozens of times what its link carries, requests are lost before it sees them, and few pings get through to measure the queue.
The time for which most peers have been silent counts against a new request's hold, but one that arrives beside a few of their answers is held in full.
`KnownIssueARequestThatAFloodedLinkLostIsAnsweredWithin2s` shows that, and is expected to fail.
On real programs it is a race: `tests/known/test_slow_links.py::test_a_server_whose_link_drops_to_1_mbit_answers_within_2_s` ran once after these changes. With both ways capped it passed, and with only the input capped an answer took 2.1 s.

Shorter holds alone do not mend it. The review tried 0.7 s, and [the work that did not land](../the-work-that-did-not-land.md) cut 854 late answers to 319. With a hold of 100 ms and none of the changes above, 14 of 1,483 answers took up to 3.0 s.

**Repeats.** While a server at 1 Mbit/s is being replaced, maps and `SyncQuery` take most of its input for some seconds. Both are repeated after 50 ms, whatever the round trip. We have not changed that.

[Large writes still make a slow link look broken](bug-legal-requests-made-a-link-look-broken.md), so that has another cause.

## Commit points do not give way

They travel in the load reports, so at first they too came round only every 21 s. A recovery tells a stale disk by them, and could have taken disks that were that far behind without a word.
Now a report carries the commit points of as many stripes as its interval stands for. The story is `notes-keep-up-on-slow-links`.
