# Late auctions after a fault

## The problem

After one of sixty servers was capped, paused or killed, [9 to 18% of auctions were late](choosing-among-copies.md#measured). The goals are 0.5% for a slow server and 0.3% for a
silent one. The generator itself had been sending 50 to 140 ms late, on a busy machine. We had two guesses: that clients stall while they load the map, and that surviving
members cannot serve reads during a failover.

## What it was

We ran the same code on a quiet machine, with the p99 of every 50 ms (`./dev bench auctions --rate 150000 --bench-flags "--window 0.05"`, one run each).

| late auctions in 5 s | busy machine | quiet machine | and only changes to the map are sent |
|---|---|---|---|
| a cap of 4 Mbit/s | 16% | 0 | 0 |
| a pause | 18% | 0.34% | 0.71% |
| a kill | 8.7% | 0.67% | 0.02% |

- **Nearly all of it was the machine.** Sixty servers and their clients keep about 19 of 32 cores busy, and a failover needs more. On a machine with other work, the same benchmark had 45% to 58% late with no fault at all.
- **Loading the map was the rest at the failover itself.** With whole maps, the p99 of those moments was 12 ms after the pause and 40 ms after the kill. With changes only, it stayed under 7 ms in both.
- **The second guess was wrong** for a steady network: no window showed reads that waited for a failover.
- **What is left comes 3 s later**, when the bulk repair begins. The generator then sent up to 16 ms late, so we think that the copying takes the clients' cores, which it could not do between machines. We have not shown that.
  It is all of the pause's 0.71% but for one window of 9 ms, and it misses the goal.

A later run had 0.48% after a pause and 0.13% after a kill. Its failover after the kill had a p99 of 17 ms, while the host was taking CPU time, so single runs prove little about the size of the gain.

## Sending only the changes

A client whose writes are stuck asks for the map every 20 ms, and in a failover the map has changed each time. These are for 1,200 tablets, from a small program that only parses and loads a reply:

| reply | bytes | the client's CPU |
|---|---|---|
| the whole map | 161,054 | 1,732 µs |
| the 60 tablets of one server, and the list of servers | 9,835 | 152 µs |
| 5 tablets | 675 | 55 µs |

Each copy of the map notes the version at which it last saw each tablet change, so any shard can answer for any earlier version, and keeps no history. Asking less often
would also have helped, but would have delayed the writes that wait for the new owner. A cluster that is made anew counts its versions from the start, so a client asks for the whole map from a server whose connection has broken since it last had one.

## Through the proxy

The first run through the proxy had 13% late after a delay, and 7% after a pause or a kill. The fault was the benchmark's: each client sent its writes and its auctions on one connection, and
RESP replies come in order. An application must keep them apart, [as the proxy's page says](../docs/proxy.md#when-it-gives-up). The benchmark's clients now have pools of connections. Then 0.35% were late after a delay, and 0.01% after a pause or a kill.

## Not mended

Reads need a lease from every member. A silent server is declared down after at most 300 ms, and its leases last at least 350 ms. While the network is unsteady the verdict takes 400 ms longer,
so by those constants its tablets can then serve no read for about 300 ms. We did not measure that case.
