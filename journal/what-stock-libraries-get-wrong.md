# What stock libraries get wrong

**Problem.** Several libraries turn right replies into wrong answers, mostly in a move. Gimbal moves slots by itself, so its users meet this more often than Redis's do.

Where another reply makes the library safe, a server gives it; `LibraryOf` says to whom. That is done for [watches](watches-that-libraries-lose.md), for [ioredis's repeats](a-pipeline-stops-at-its-first-refusal.md#a-library-that-repeats-in-any-order)
and for [two libraries' scans](bugs/bug-library-scans-miss-a-primary-that-leaves.md). The rest has [a table of safe settings](../docs/clients.md#safe-settings).

## The same scripts against Redis

One run of each script in `tests/open/scripts`, on a crowded machine. The peer is Redis 8.8, with five primaries and a replica each (`PEER=redis`).

| what is counted | Gimbal | Redis | Gimbal, with the safe setting |
|---|---|---|---|
| keys of 5,000 that redis-py 4.3.4's scan finds, with threads | 4,001 | 4,002 | 5,000 |
| increments too many by ruby-redis's pipelines, in 25 moves | 6,089 | 9,724 | 0 |
| GLIDE's batches that leave a key without expiry, in one crash | 294 | 128 | 0 |
| redis-py 7.4's pipelines out of order, with threads, in 25 moves | 5 | 8 | 0 |
| keys of 5,000 that node-redis's scan finds, as a server leaves | 4,247 | 3,994 | 5,000 |
| the same for ruby-redis | 4,247 | 5,000, but that server was only drained | 5,000 |
| ioredis's reads that overtake their writes, in 25 moves | 218 | 0 | 0 |
| increments too many by redis-py's asyncio client, in 4 moves | 67 | no verdict: not done in 100 s | 0 |

## What a server can do

**ruby-redis sends a whole pipeline again if any reply is `MOVED`.** We tried `TRYAGAIN`, which it raises, for a request that arrived before its predecessor's reply had left. In 25 moves, pipelines that counted twice fell from 10 to 2, and 12 raised an error.
The library writes each command by itself, so after a stall the rest of a pipeline looks like a new one, whose first command must get `MOVED`. It also sends no name, so sound libraries would get those errors too. Not kept.

**redis-py's asyncio client closes all its connections at every fifth `MOVED`**, and sends again what was in flight, to any server. We tried `ASK` instead. With known targets all 26,780 increments were right.
But the library then never learns the map, so each moved slot costs three round trips for good. And it cannot follow `ASK` to a server that was no primary: 8,283 of 39,380 calls raised `AttributeError`. That is every move to a new server. Not kept.

**redis-py 4.3.4 takes a `MOVED` to the node that it already has for a failover**, and marks that node a replica (J32). Two threads with requests in flight cause it. Their two connections look like those of two clients, each of which needs its `MOVED`.
The sweep then sends that primary nothing. A backup's `MOVED` while its owner is silent is such a one too; that case has not been reproduced.

**GLIDE after a crash, and redis-py with threads in a move (J105), send two commands of one batch by different ways.** The later one reaches the slot's owner first, and is a sound request there. That server has seen nothing of the earlier one.

**ioredis with `scaleReads` (J105)** follows a write's `MOVED` to the primary, and that of the read behind it to a replica. The old owner could give the read an error instead. But nothing on that connection shows `scaleReads`, so every ioredis client would see errors in every move. Not built.

**Never saying `MOVED`**, and passing each write on to its owner, would hide all of these but GLIDE's. Clients would then never learn the map, and would resend when a server that they still use stops. That is [the proxy](the-proxy.md), which exists; the servers now [pass only some requests on](passing-requests-on.md) to theirs.

## A resent write

No server can mend J23. In one run a client sends `INCR n`, the reply is lost with its connection, and the library sends it again on a new one. In another the reply arrives, the connection breaks, and the program counts a second event.
The server gets the same bytes at the same times, and TCP's acknowledgement does not say that the program has read the reply. The counter must be 1 in the first run and 2 in the second. Only a name for the write, as in `ONCE`, tells them apart.

## The finer rules, as of 0.4.0

The manual leaves these out, since a user seldom needs them.

### Two bugs of redis-py 4.3.4

That is Debian 12's release. Both are in the library's own code, and no reply of a server can prevent them.

**It cannot reload its map once the owner of slot 0 has died**, and fails from then on with `cannot pickle '_thread.lock' object`.
It forgets its connection to a node that fails. A reload starts at the first node in the map, and to connect to that again it
makes a deep copy of its settings, which lead back to the client and its lock.

**With `read_from_replicas`, a read can raise `IndexError`** when two slots of one primary have different numbers of replicas.
A `MOVED` causes that, unless `reinitialize_steps=1` has it reload the whole map. So does a dead backup, until it is replaced.
Repeat the read.
