# Fuller packets

**Problem.** Each of 60 servers saturated at about half of each of 6, because [a client that talks to sixty machines](what-scale-broke.md#sixty-servers-are-no-slower-sixty-correspondents-are)
has few requests for any one of them at a time, and a packet costs many times what a request does. Gimbal's own client did worse still, at 0.23 to 0.29.

Unless it says otherwise, figures are from six servers of one core and three generators, on cloud machines with a tunnelled network; runs of 3 s. To stand in for a large cluster,
each generator was ten independent clients. The losers were switches in a throwaway build, and have no commits.

## What the packets are

On one saturated server, with 32 connections from each of three stock generators, in segments a second: 20,800 of clients' data, with 180 bare acknowledgements; 4,300 of
peers' data, with 990 bare. Idle, pings and reports are 330, with 240 bare. So the clients' packets are four fifths, and there was little to win from pings or acknowledgements.

## Options

Thousands of requests a second from one generator that keeps 5,000 in flight; and the median in ms at a fixed rate. Two figures are two runs.

| when a connection sends | saturated | near saturation | lightly loaded | |
|---|---|---|---|---|
| at once, as before | 95, 95 | 40, 30 | 1.54, 1.59 | |
| only when all is answered | 149, 145 | 11, 8.9 | 1.94, 2.17 | the most, but it costs at any load, and a long link would pay up to a round trip |
| also once half of the median's queueing time has passed | 120 | | | |
| or all of it | | 17 | 1.63 | |
| when fewer than four are unanswered, or after four times the mean queueing time | 126 | 19 | 1.59 | |
| **the same, with fewer than two** (d97203f) | 137 | 15 | 1.69 | chosen |

Queueing time is the round trip less the least ever seen on that connection. We believe that the median did badly because [these machines stall](resting-between-pulls.md) for 30 ms at a time, which it does not see.
The timer also bounds what a held read or a slow write can cost those behind it; their replies had to wait for it anyway.

Two things in the client worked against any of them:

- **Hedging took overload for silence.** Its delay was at most 3 ms, so with a median of 40 every shard seemed silent, and most reads were sent twice.
  The limit now rises to four medians, up to 50 ms. Alone that cut the second copies from 238,000 to 16,000, and gained nothing (95 and 82); with gathering, the three generators
  together had 376 with it and 314 without.
- Each such silence had opened a spare connection, and requests were then spread over all five. They now stay on one that is gathering.

## At sixty

[The figures](earlier-runs-at-scale.md#60-servers). With 5,000 in flight for each client, 60 servers do 2.2 times what they did, and 6 servers 1.2 times. **The ratio is still 0.45 to 0.6, not 0.8.**
Even at the best depth a server of the sixty handles 0.66 segments a request, against 0.36. We had expected any depth of queue to fill the packets in the end, but 100,000 in flight
did less than 30,000. Round trips were then 0.7 s, and the wait is at most 0.1 s; we did not try a longer one, since nobody would run there.

A stock client sends each request by itself, and no server can change that.

## What it costs

On loopback on a quiet machine: three servers of one shard, and four clients. `--no-gather` and the default in turn, three runs of 0.8 s each; p99 in µs.

| | without | with |
|---|---|---|
| 20,000 requests a second | 197, 186, 218 | **2,195**, 215, 238 |
| 200,000 | 245, 192, 400 | 227, 248, 401 |
| whole auctions, at 400,000 keys a second | 263, 230, 254 | 250, 239, 422 |
| the same, while a server is stopped for 0.1 s | 541, 578, 508 | 541, 721, 385 |
| saturation, in thousands a second | 973, 1,105, 1,260 | 1,204, 1,146, 1,405 |

Runs so short cannot show a cost of under a fifth or so. The 2,195 is not explained; at that rate a connection hardly ever has two requests unanswered.

## Replication: not kept

An owner sent a backup nothing more until its last `Append` was acknowledged. With stock clients at saturation, in turns, that took 13 to 35% off the peers' data segments. The three generators
together went from 66.4, 65.8 and 62.2 thousand a second to 67.3, 67.7 and 66.3. That is too little for making writes wait up to a second round trip at any load. It is no help to the ratio either,
as a server has about as many peers in either cluster. [A busy shard now gathers entries](gathering-entries.md) by another rule, which came after these runs.

Our first two trials of it were void: the script set each run's switch one run early on four of the six servers. So it was also on for those in the run that gave 120 above.
