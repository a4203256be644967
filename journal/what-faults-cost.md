# What faults cost, against the goals

No figure in this table is at 70% of capacity. Those without a link are from a shared machine.

| | goal | measured | what binds, if missed |
|---|---|---|---|
| a kill, with 30 GB resident | 20 ms | **Missed.** The verdict came in 2 to 4 ms, and the coordinator saw all serve after 18, 36 and 37 ms. Outages: Gimbal's client 39 and 76 ms, a stock one 225. | The handovers, on crowded cores; not traced. The stock client waits for the sockets, which closed after 215 ms. |
| a silent machine | writes in 150 ms, reads in 10 | **Missed:** [320, and 15 to 21](reads-outlast-a-silent-member.md) | A quicker verdict would spend epochs on stalls. |
| a restart's or a crash's copying | under a tenth | [0.004; a crash 0.03 to 1.0](planned-absences.md), so **partly missed** | The repair runs until the new process says that it is loading. |
| a rolling upgrade of sixty servers | 30 minutes, within 1.5x | [21 to 26 s for 50 MB each](#on-a-machine-of-its-own); **the p99 is missed** | Twenty servers load at once on the CPUs of the others; not traced. |
| a slow server | only what it missed | [0.011 of its data](planned-absences.md) | |
| a zone lost at 68% full | no refusal for 30 minutes | [34, scaled](charging-for-memory.md) | |
| a repair of 33 GB | 30 s, within 1.5x | [18 GB in 13.1 s](#on-a-machine-of-its-own); 33 GB did not fit | |
| two crashes in a restart | 2 s | [0.91 s](a-donor-outlasts-a-restart.md) | |
| half an hour of stalls | nothing copied or wrong; fewer late than 0.1.0 | Met for Gimbal's client; **missed for stock ones** | See below. |

The 30 GB were ballast on huge pages, in a server with 40 MB of data: three copies of 30 GB did not fit.

## On a machine of its own

32 virtual cores, Gimbal's client, and Zipf auctions of 40. The host took CPU time in every run; `waited` is that time as a share of all the cores'. No request failed in these runs, and no answer was wrong.

```sh
./dev bench comeback --event lost --size 500M --threads 2 --rate 500000 --load 0.7
./dev bench comeback --event lost --servers 4 --threads 4 --size 18G --no-disk --rate 300000
./dev bench comeback --event lost rolling --servers 60 --size 50M --background-cpus 0 --generators 8 \
    --rate 53000 --server-flags="--busy-poll off" --bench-flags="--connections 8"
./dev bench silence silent/gimbal --threads 2 --background-cpus 1 --rate 700K --load 0.7
```

| | keys a second | waited | outage, ms | until healthy, s | p99 before and during, ms |
|---|---|---|---|---|---|
| one of six is killed, at 70% of capacity | 368,000 | 2% | 61 | 1.9 | 2.5, 6.0 |
| the same, where noise lowered the capacity | 85,000 | 3% | 37 | 0.9 | 0.43, 0.54 |
| one of four is killed, with 18 GB | 300,000 | 1% | 133 | 13.1 | 1.8, 0.85 |
| one of sixty is killed | 53,000 | 1%; 16%; 5% | 13; 11; 89 | 0.5; 0.4; 0.5 | 1.0, 1.1; 0.9, 1.2; 2.9, 4.0 |
| all sixty restart, a zone at a time | 53,000 | the same runs | 20; 256; 82 | 21; 26; 21 | 1.4, 3.8; 0.9, 60; 1.7, 6.2 |

- **A kill misses 20 ms** except in two runs among sixty lightly loaded servers. We did not trace what binds.
- **The large repair** ran at 1.4 GB/s, at which 33 GB would take 24 s. It is one run, and its p99 before the kill was higher than after, so it shows little about 1.5x. At 70% of capacity a repair ran at 270 MB/s and raised p99 2.4 times, **missing both goals**.
  The five that are left then carry 84% of their capacity, and a repair gets the square of the spare time.
- **The rolling restart** copied 0.005 of the data, not counting what stand-ins copied before their own restart. It says nothing of the time to load 33 GB.
- **A silent machine** stopped writes for 324 ms and reads for 31, at 371,000 keys a second, which was 70% of capacity. At 119,000 it was 319 and 28. That is as at a light load: the verdict binds the writes.

An earlier series, which gave only those two silences, was otherwise void, since the host took up to a quarter of the CPU time. Sixty servers bore no rate in it, hence their fixed one.
One of its runs was overloaded before the kill; the repair of 500 MB then took 88 s, and 39,479 requests failed. Another, at 65,000 keys a second, had an outage of 135 ms.

## Half an hour of stalls

`./dev bench silence half-hour/gimbal half-hour/stock --servers 6 --threads 1 --generators 1 --no-pin --no-disk --records 300K --rate 4K --server-flags="--busy-poll off"`.
One run each, with the same stalls. 60206d1 ran later, with its own generator, on a busier machine. No answer was wrong, and no request failed.

| Gimbal's client; stock | 60206d1 | 389f8540 |
|---|---|---|
| late auctions, of about 160,000 | 855; 4,290 | 84; **4,984** |
| the slowest read, ms | 614; 752 | 314; 536 |
| MB copied, where a server holds 33 | 176; 88 | 0.06; 0.07 |
| epochs spent | 127; 85 | 5; 5 |

Five epochs in half an hour last twelve years. Stock clients have 16% more late auctions. We take that for the price of sitting stalls out, where 0.1.0 ended the longer ones by a failover, but did not trace it.

## A handover that reaches one old member

It waited 0.95 s for that member's promises. If the old epoch was still serving, that counted from the seal, and could end over 2 s after two links broke.
Not sealing until two members answer would stall a handover whose old epoch is stuck, so we did not build that. Instead the sealed member passes the seal on, and the answers back. If it cannot reach the others either, it stopped promising when the links broke.
In `a-move-across-two-broken-links-waits-for-no-promise` writes stop for under 400 ms, in place of 940.

Two first attempts were wrong. One went back to waiting for a member that answered pings again; the other went on at the first answer, and waited out the second member's fresh promise (440 ms).

## Words that seemed to say less than a promise

| | judgement |
|---|---|
| `DBSIZE` could lack a write that a backup had shown | A weakening. It now waits for guarded entries, as `SLOTCOUNT` did. |
| An overloaded server leaves requests unread for a second | None: that is within the 2 s, and what passes its bounds still gets `TRYAGAIN` (`test_overload_mid_move_…`). |
| A repair that cannot fit makes no third copies | None of the promise, which said "it needs room" in 0.1.0. But 0.1.0 made [some of them](charging-for-memory.md), and then refused every write. |
| Writes on two machines after a SIGTERM beside a full third | None: 0.1.0 took them without a limit, and said so. The status is not healthy meanwhile. |
| The 2 s need etcd's advised timeouts | None: 0.1.0 advised the same ones. |

## Not done

[One store for each slot](stand-ins.md#not-built-one-store-for-each-slot) was not begun, so M2 to M5, M9 and M10 stay open. So does [F9](bugs/bug-a-blip-of-two-machines-changes-the-layout.md), which stalls of up to 500 ms did not bring about.
