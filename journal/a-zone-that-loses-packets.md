# A zone that loses packets

**Problem.** When a zone loses 3% of its packets, nearly every auction of a stock client reads from an owner there, and a third to a half are late. No verdict could reach that zone:
its losses are in two thirds of all links, so they are the typical loss, and at most a quarter of the servers may limp.

| option | verdict |
|---|---|
| Let the whole zone limp | Its stand-ins would be in the other two zones, so new writes would be in two. After 20 s its data would be copied. |
| Pool the counts by pair of zones | One server that loses 20% in a zone of six reads as 3% for all of them. |
| **Compare each server's median link with those of the servers elsewhere, and pass only ownership** | Chosen. It needs no new counts, and uses a limp's periods. |
| Act after 1 s | Losses are counted over 1.5 s, so one burst would pass for a lossy zone. |

## Figures

`./dev bench bad-day-18 --records 300K --rate 100K --unit 7 --events packet-loss` on a quiet machine of 32 cores, three runs each, in turn. The event lasts 14 s, and includes the 3 s before the verdict.

| % of auctions late | without | with |
|---|---|---|
| stock clients | 45.6; 42.8; 42.3 | 31.5; 31.0; 32.3 |
| plain clients | 1.92; 0.17; 0.61 | 0.73; 0.13; 0.24 |
| Gimbal's client | 1.31; 0.31; 0.63 | 0.58; 0.26; 0.20 |

The last two rows differ by less than their runs do. We had feared that a third of the tablets changing hands over lossy links would make those clients late, and it did not show.

## What is left

- A third of the bidders are inside the zone, and now cross its links for every key. A third of the late stock auctions were held in a server, since writes still wait for the copy there.
- Heirs that are over 60% busy take nothing, because they would get half as much again. At the day's fixed rate among 18 the servers are 81% busy, so little may pass there. That was not run.
- The first trial had the balancer copying meanwhile: the heirs had 1.5 of their share, and any with 7% more counted as stark. The zone's servers are now left out of the shares.

## The rules in 0.4.0

### When a zone loses packets

A zone cannot be ejected, since its copies are the ones that outlast the other zones. But a client that reads from owners need not cross its links.
A zone of two servers or more, and under half of all, *loses packets* if in six of the last seven periods two thirds of its servers lost over three times as much as the median server elsewhere, plus 0.4%.

Its servers then hand each tablet to a backup and stay members, so nothing is copied. That leaves out a tablet with a backup in the same zone or one that is over 60% busy, and one that an operator has just moved.
Ownership returns once the zone has been well for 15 s. Only one zone is judged so at a time, and events say when. Writes still wait for all three copies.
