# The founding choices

Made before there was code. The figures here are from the study that preceded the project (2027-01-04, shared virtual
machines, one to three runs each) or from the papers named; none was measured on Gimbal.

## The problem

An auction makes 40 lookups in 10 ms, and tablets of 10-20 GB move several times a day. The stores that such a user would
otherwise run all show the move to their clients. Five servers, 10 M records of 200 bytes, half of saturation, 218 MB moved:

| | Redis 7.0 | Valkey 9.1, atomic | Redis 8, atomic |
|---|---|---|---|
| p99 during the move over steady | 9-40x | 530-2,100x | 0.7-2.1x |
| the same for the moving slots | 6-98x | 480-3,900x | 0.6-10x |
| speed | 4-5 MB/s | 15-35 MB/s | 23-46 MB/s |

Rocksteady (SOSP 2017) moves 758 MB/s, but its median rises up to 6.7x and its p99.9 5.6x. We want its speed without that.

## Ownership first is the only way that data moves

Rocksteady uses it for migration and leaves recovery to log replay. Its published code has no lineage, refuses deletes in
a move, cannot say that a key is absent, and can lose a plain write to an older record with a higher version. Those gaps
sit where two mechanisms meet. With one mechanism, every move tests recovery.

## Backups index what they hold

RAMCloud's backups keep unparsed segments, and a crash replays them. One of our model user's servers holds 50 M records;
at the 4 M records/s that one core managed when inserting into one large table, that is about 12 core-seconds: too slow for
a small cluster within 2 s, and a spike on every server of a large one. Indexed backups make failover a promotion, and can
answer reads and pulls, which takes work off the source. The price is three indexes, and backup CPU on every write.

## Memory is organised by slot

RAMCloud has one log and one hash table for a server, so each move scans the whole table. With a log and an index for each
slot, a move reads only what moves and frees whole segments. A slot's index also fits in cache: filling one ran at 25-29 M
records/s, against the 4 M above. Each copy cleans itself, so there is no cleaning traffic, and no tombstone outlives a fill.

## A shard is a node

Each thread has its own port, so a request reaches the thread that has its key with no lock and no hand-off.

## Real leases

RAMCloud's guard against a deposed server's reads is probabilistic, by its own design notes: a paused process can wake and
answer before its next probe. Ours are promises between members, so they also work with every coordinator down.

## etcd, but not its leases

We write no consensus. etcd raised a 1 s lease to 2 s, all of our recovery budget, so coordinators use their own heartbeat.
Losing etcd's leader cost 7 s with its defaults, and 0.3-0.5 s with a 30 ms heartbeat, a 300 ms election and short timeouts.

## Hold requests; do not refuse them

node-redis, Jedis and Lettuce hand `TRYAGAIN` to the application, and GLIDE waits 1.28 s before it retries. So a request that
cannot run yet waits in the server, for at most 1.5 s, which is under Jedis's timeout of 2 s. (It was 1.8 s, until
one answer took 2.06 s on a heavily loaded machine.)

## Pace by delay

A bulk stream that filled a link took p99 from 6 ms to 67-160 ms although it had its own connection, and 80 MB/s gave 7 ms
once and 160 ms a minute later. No fixed rate is safe.

## The protocol does no I/O

So a seeded simulator can run the production code. FoundationDB and TigerBeetle showed the worth of that; Jepsen's findings in
TigerBeetle showed that real processes must be checked as well.
