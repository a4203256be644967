# Sharing a CPU

**Problem.** Among the 60 servers of [the bad day](a-bad-day.md), three or four share each CPU, and nearly every late auction had waited for one. That was so even in `steady`, with the CPUs a third idle.

Two threads that never sleep took turns of 3,984 µs at the median. The kernel's slice is shorter, but it notices the end only at its tick, or when another thread wakes.
An auction meets 17 to 29 servers, so it takes the worst of all CPUs, and through a gateway it waits three times.

| two busy threads on one CPU | median turn, µs |
|---|---|
| as they are | 3,984 |
| with a slice of 200 µs, from `sched_setattr` | 3,987 |
| they call `sched_yield` every 200 µs | 200 |
| a slice of 200 µs, and they read their own CPU clock as often | 200 |

Reading that clock makes the kernel bring the thread's account up to date. So a short slice alone, which had been tried before, does little.

## The options

`./dev bench bad-day-60 --events steady,reload,zone-loss`, on a quiet machine of 32 cores, with at most 0.2% stolen. **One run each**, and `steady` varies with whether the balancer has settled.
The figures are % late for plain; Gimbal's clients.

| the gateway has its own thread | steady | reload | the job, thousands of writes a second | zone lost |
|---|---|---|---|---|
| with the ruler's old spinners | 1.3; 0.37 | 37; 17 | 210 | 77; 74 |
| with spinners that yield, as in all below | 0.32; 0.04 | 33; 14 | 228 | 76; 65 |
| a slice of 200 µs | 0.18; 0.04 | 8.6; 3.9 | 193 | 69; 48 |
| that, and pipelines rest | 0.16; 0 | 3.2; 0.69 | 180 | 70; 59 |
| a yield after 200 µs, and pipelines rest | 0.22; 0.05 | 2.2; 0.87 | 210 | 47; 28 |
| a slice of 500 µs, pipelines rest, and CUBIC | 0.44; 0.03 | 2.9; 1.4 | 227 | 52; 32 |

| the gateway is in the shard's thread | steady | reload | the job | zone lost |
|---|---|---|---|---|
| pipelines rest; no slice | 0.35; 0.02 | 23; 5.1 | 214 | 69; 54 |
| a slice of 500 µs; no rest; backups ask as before | 0.18; 0.01 | 26; 3.9 | 219 | 72; 51 |
| both; and no request waits for a fuller packet | 0.02; 0 | 9.8; 0.87 | 220 | 67; 44 |
| both; and CUBIC | 0.24; 0.03 | | | 62; 29 |
| both, with **a slice of 1.5 ms**; and bulk data's least share is 1/256 | 0.04; 0 | 7.5; 1.0 | 221 | 25; 5.1 |

## Choice

- **A slice of 1.5 ms that ends on time** (`TimeSlice`). On a full CPU the shortest was the worst, probably because each wake-up then preempts.
- **No yield,** though it read as well or better. The kernel charges a yield as the rest of a slice, so beside a program that never yields a shard would get a small part of its share.
- **Deep pipelines rest as batch jobs do, but only while the thread waits for its CPU.** [The earlier objection](leaving-sockets-unread.md#classes) stands in part: on a crowded machine a pipeline can get as little as 1/32 of a thread, while short requests are late. Here the job lost nothing. It takes both this and the slice.
- **A backup asks for a quiet log's commit point only as often as it pings.** A shard that fills ticks every 10 ms, and so asked after most writes. In the two seconds before a lost zone's copying began, those questions and their answers were 18,100 packets a second of 104,000 between the servers; they are now 5,200.
- **Bulk data keeps its least share of 1/32.** The last row shows that the copying is what fills the CPUs. But it only spreads the same work over a longer time with two copies, and would make every move on a crowded machine eight times as slow.

## Wrong guesses

- *The third copy's log fills the CPUs when the repair begins.* It flows from the failover on, three seconds earlier.
- *BBR's pacing costs much.* It was 0.3% of a CPU. CUBIC's two better runs are not explained, and were not repeated.
