# A machine that a cut leaves alone does not know the time

- Row: none
- State: open
- Found by: an independent model tester of the fix of J3
- Cost: 8 bytes in each answer to a check of the map; beside such a cut, a coordinator's wrong clock makes keys live longer

The link between two machines was broken, and the third lost power. Each tablet went to one machine and was shown as `ok`. A plain `SET` worked, but `SET EX` and every write through the proxy failed until the fault had ended. On two machines the cut alone does that, after 5 s.

`ClusterClock::Vote` needs a vote from another machine while the shard has a peer on one. The peers across the cut stay peers, and their readings expire.

| option | |
|---|---|
| Leave silent peers out | One wrong clock would delete keys while a second machine is up. Not built. |
| Keep the last readings for as long as the cut lasts | Their bounds widen by 2% of that time, and a wrong clock [gains as much](bug-a-wrong-clock-gained-from-a-broken-link.md). A stall or a restart loses them. Not built. |
| **Let the coordinator vote** | Chosen. The other machine stays listed as up only if a coordinator hears both sides, so there nearly always is one, and on a third machine. |

A shard already renews its membership twice a second. The coordinator's answer now carries its wall time, unless the two have the same `--host`. That reading votes only while the shard has a peer on another machine and hears none.
There are then two votes, so deadlines count from the later clock and are judged by the earlier. As on any two machines, a wrong clock gains the width of a reading: here a round trip and about 10 ms, and up to 100 ms in the 5 s after the coordinator has gone.
A coordinator of 0.2.0 sends no time, and a server of 0.2.0 ignores it.

The stories `a-lone-machine-that-is-ahead-ends-no-key` and `a-lone-machine-that-is-behind-shortens-no-life` show it.

**What is left, and has no fix.** With no coordinator on another machine either, the requests still fail. Take a server that has restarted since the cut. It sees the same whether its machine's clock is right or an hour behind, and in the second case any deadline that it sets ends the key an hour early once the link is mended.
So it must refuse. The expected failure is `known/a-machine-that-hears-no-other-clock-sets-a-deadline`.
