# Few peers for each shard, many for each server

**Problem.** A shard's peers are the shards that it shares a tablet with. Every shard had eight, and all the shards of a server had them on the same eight servers.
That was the wrong way round twice over. Each peer costs a shard forty packets a second of pings, and splits its writes into smaller messages. And a lost server was
repaired by only eight donors, which is too few for 25 GB.

**The layout.** Servers stand on a ring, and a tablet's backups are one and two *strides* from its owner, in either direction. One stride gives a shard four peers. Each shard of a server now has a
stride of its own. Servers of fewer than four shards use two strides for each shard, since they would otherwise have too few donors. This is the *scatter width* of the Copysets paper, chosen for
the server and divided among its shards.

## Eight, four or two

Two peers are the fewest possible: three shards then share all their tablets. That layout is ac112ad, which f630742 removes, and four peers are 7a62f0a.

These are three runs of each, in turn, with the layout as a switch in a throwaway build. Sixty servers of five shards shared 32 cores, with `--busy-poll off`, under auctions of 40 keys at 150,000 keys a second, one in nine a write.
The host took CPU time in the first and third runs. The two pairs of rows differ by [the other savings](cheaper-writes.md), so compare only within a pair.

| peers of a shard | servers' CPU for a key, µs | messages for an auction, with its writes | donors of a lost server |
|---|---|---|---|
| eight | 111, 101, 106 | 17.6, 18.3, 18.1 | 8 |
| **four** | 93, 91, 96 | 18.0, 18.1, 18.0 | 20 |
| | | | |
| **four** | 86, 77, 86 | 17.9, 18.0, 18.2 | 20 |
| two | 75, 70, 76 | 18.0, 18.0, 17.6 | 10 at most |

The client's choice of copies does not notice the layout. Two peers save a further 9 to 13% of the CPU at this rate, **and we kept four all the same**. The reason is arithmetic, not a measurement: with ten donors each sends
2.5 GB of a lost server's 25 GB, which takes 71 s on a link of 35 MB/s with nothing left for clients. And the lost shard's requests would fall on two shards, each getting half as many again, instead of on four.

## Spreading a repair

A repair that keeps peers few would send all the tablets of two survivors to one new shard, and so would have few targets. So a new peer only counts as a tenth of what a shard holds, and
a server that is filling two copies takes no more while another is filling fewer. This is what the coordinator decided for the first loss, among servers that only pretend (`coordinator/tests/placement_test`), before that last rule:

| servers, shards, zones | donors | the most from one, if two survivors send half each | targets | the most to one | mean peers afterwards |
|---|---|---|---|---|---|
| 60, 5, none | 20 | 6.7% | 38 | 3.4% | 4.10 |
| 60, 4, three | 16 | 8.4% | 19 | 8.3% | 4.26 |
| 100, 7, none | 28 | 4.9% | 42 | 2.4% | 4.03 |

With three zones, only the lost server's zone can take its copies. The length of such a repair on real machines was not measured here.

**What was wrong at first.** Copies went to whichever server held least, with its fills counted twice. Between ten machines, an empty server so got 21 of a lost server's 42 copies, and 20 of them were still waiting after 170 s. Hence the last rule.

## Not solved

Peers grow as servers come and go. The balancer prefers steps that add none, but a new server takes a tablet or two from each of many. After three servers of sixty were lost and replaced, the mean was 5.05.
Moving first the copies that a repair had placed gave 4.89, which was not worth its code. Nothing gathers peers again; they stop at 16 for a shard.
