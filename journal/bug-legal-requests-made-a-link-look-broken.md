# Legal requests made a sound link look broken

- Row: P9
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: a link between servers that has been quiet sends 128 KiB in a round trip, and that grows at most fourfold in 75 ms; throughput on real networks is unmeasured. Before Linux 5.14 a link is also held to twice `net.core.wmem_max` in a round trip

Costly reads at a backup, together with large writes, got tablets re-formed for a broken link. The shard read 64 KiB of a link in a turn,
and a turn can hold a costly request, so pings waited behind entries in its own socket. A turn [now reads up to 1
MiB](bug-pings-starved-the-failover-of-many-tablets.md) of an urgent link. `OneTurnReadsMoreThanOneBufferOfAnUrgentLink` fails without that.

The other half was that TCP put megabytes of entries in the queue of a slow link, and pings waited behind them. With values of 1 MB written far faster than links of 50 Mbit/s could carry them, tablets were re-formed 82 times, and
writes failed until 36 s after the load had ended. Now `io/net/flight_limit` sets each link's send buffer to what the link delivers in 70 ms and two round trips. In two runs no tablet was re-formed, and writes worked 3 s after the load.
`ALinkThatDeliversLittleMayHaveLittleInFlight` and `flight_limit_test.cc` test it. The second has a model of a long fat link, which is filled within 750 ms.

We tried three other limits first.

- A fixed buffer of 256 KiB helped at 50 Mbit/s, but holds every link to that much in a round trip.
- A limit of what was delivered in the last 20 ms also kept links of 20 and 10 Mbit/s whole, with packets of 1,500 bytes. But on starved cores one run of an overloaded cluster then had an outage of 28 s. We did not keep its logs.
  By reading, that limit takes a thread with long turns for a slow link. So now only the time counts in which the kernel had output and the peer had room for it.
- With that and 20 ms, the same overload had outages of 2.1 s. A busy reader's kernel may keep an acknowledgement for 40 ms, so the time must be longer than that. With 70 ms the longest was 1.74 s, and with no limit 1.77 s. These were single runs on a crowded machine.

**At 20 Mbit/s links are still called broken** under that load: tablets were re-formed 36 times in one run, and writes still failed a minute later. `tests/known/scripts/large_writes_break_links.py` shows it.
