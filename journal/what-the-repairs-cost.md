# What the new recovery, clocks and data types cost

Between 60206d1 and b95c6e9 the messages got tags, each read a median clock and a membership lease, each block on disk its commit points,
and each request counters of hits and errors. None was made for speed, so the question was only what they cost together.

Six servers of two shards with disks, on 32 quiet cores; 4 million records, auctions of 40 keys with Zipf 0.8, and one write in nine; a
stock client's generator that is not the project's. Capacity is the highest open-loop rate with p99 within 3 ms and at most 0.1% of
auctions late, found by halving. The two ran in turn. No answer was wrong.

| million keys a second | 60206d1 | b95c6e9 |
|---|---|---|
| capacity | 1.73, 1.73, 1.69 | 1.45, 1.57, 1.72 |
| saturation | 2.80, 2.80, 2.59 | 2.72, 2.76, 2.63 |

The median capacity is 9% lower, and saturation 3%; both ranges overlap. The 1.45 comes from its first step, where 0.16% of auctions were
late at a p99 of 2.5 ms, which capped the search. Three runs cannot tell a loss of a few percent from none, and no change was measured alone.
