# One budget for a client's repeats

**Problem.** After a surge of one second, every auction of Gimbal's own client stayed late for as long as we watched. Stock clients were well a second later.

Hedges had a budget of 5% of reads, and everything else had none. In an overload every server looks slow beside a stale estimate of another, so reads "left" it for free.
Every write that took 20 ms asked for the map, and every silence caused a ping. Each of those is a packet, and packets are what a server pays for.
Late answers also earned credit for hedges, as timely ones did.

**Design.** `RepeatBudget` pays for hedges, reads that leave a slow server, retries, pings and requests for the map.

- A timely answer earns 0.05. A read that spent over 5 ms in queues costs 0.5, so the savings go without being spent. Otherwise 500 clients would add 30,000 packets to the surge.
  A dead server gives no answers, so a crash does not empty the budget as an overload does.
- No second attempt is made while more servers are late than have answered since the read began. This covers the start of a surge, before any late answer has come.
- Second attempts leave a reserve, so that they cannot keep a client from the next map.
- What a request cannot do without is never refused, only put off. Without credit, retries and map requests are 100 ms apart, and a read leaves a server that has been silent for 200 ms.
  A server that was slow is still pinged about every 1.5 s, or all clients could leave it idle and overload the rest.

**Measured.** Six servers on three quiet cores, with 60 µs added to each packet; 500 clients at 85% of what stock clients can get, and one second at twice that limit. One run each.

| | late auctions in each second after the surge, % | second attempts for 100 reads, from the surge on |
|---|---|---|
| stock clients | 24, 0, 0, 1 | 0 |
| before | 100, 100, 100, 100 | 78, 70, 54, 39, 35 |
| with the budget | 50, 0, 3, 1 | 5, 0, 0, 0, 0 |

**What it costs.** A client whose reads are mostly late, such as one with very deep pipelines, has no credit. It waits 200 ms for a paused server, where it used to wait a few.

## What 4,000 clients showed

That design passed with six servers, and failed in the simulator's `crowd/surge`: 4,000 clients, 60 servers at 85%, and one second at 110%. There a connection rarely has two
requests to batch, so every extra message counts in full. The rows are cumulative, with one seed each.

| | late before the surge; 1 s after it | pings; maps in the surge |
|---|---|---|
| as above | 81%; 100% | 200,000; 58,000, of 452 MB |
| a ping costs 4 and is never free, and old delays are forgotten instead; no seed is asked while a server is awaited | 86%; 0 | 6,700; 38,000, of 0.9 MB |
| a server that has answered counts as timely only if it was four times quicker | 84%; 0 | 6,300; 39,000 |
| no ping for the server that a late read awaits | 84%; 0 | 3,500; 43,000 |
| no second attempt if a quarter of those asked are late | 59%; 0 | 4,500; 46,000 |
| a link's length is measured when it opens; a write is late after twice what recent ones took | 0; 0 | 5,600; 19,000 |

We blamed the pings for the lateness *before* the surge, and were wrong twice. Switching second attempts off showed the cause: a server's first answer was its quickest so far, and so
counted as having met no queue, however slow it was.

## Lost packets

With 3% loss to one zone, [the bad day](a-bad-day.md) had 26% of this client's auctions late, against stock clients' 37%. Writes there often wait 200 ms for a retransmission, and each asked for the map until the budget was gone.
`./dev bench bad-day --servers 12 --records 300K --rate 12K --bidders 80 --events steady,packet-loss`, on ten cores of a busy machine, one run each:

| | late auctions, %: stock; Gimbal's | Gimbal's at rest |
|---|---|---|
| trouble that has lasted 0.5 s reloads the map at the unpaid pace | 22; 2.7 | 0.7 |
| pings use only the top quarter of the budget, and half of the servers may be late if the rest are 32 times quicker | 21; 0.5 | 0 |
