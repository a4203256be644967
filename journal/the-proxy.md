# The proxy

## The problem

Only the C++ library could send a server one message, choose among copies and repeat a write safely. Bidders in other languages had none of that.
The library itself did only `GET`, `SET` and `DEL`, because only `SETV` and `DELV` took `ONCE`. A proxy must pass every command, so the server came first.

## Repeating any write

| option | verdict |
|---|---|
| An `ONCE` option on every write | Not built. `MSET` and `DEL` take any number of keys, so a trailing option cannot be told from a key. |
| A command that marks the connection's next request | Not built. A multiplexed connection has no "next". |
| A prefix: `ONCE client seq since command key ...` | **Chosen.** It is one row of the command table, so the meter, the memory budget and the hostile clients cover it with no new code. `since` is not optional, so that the key has a fixed position and stock cluster clients can route it. |

The outcome was already stored as the reply's bytes. Two things had to change. A reply can be longer than a record (`GETDEL` of 1 MiB is 12 bytes
over), so it is stored in parts. And it is always stored in RESP2: otherwise a client could store a RESP3 nil under a name, repeat that name through a proxy,
and break the RESP2 connection that all the proxy's clients share.

`WATCH` and `MULTI` keep state on a connection to one shard, which a move or a crash takes away. The proxy could have borrowed a connection for each
transaction, but then could not have repeated it. `EXEC` was already turned into one request inside the server, with a stamp for each watched key, and a
key's stamp is its version on any owner. So `STAMP` and `TRANSACT` only expose that request, and `ONCE` wraps it like any other.

`SCAN` on a server passes over the slots that it does not own, and its cursor does not say which those were. Asking each node in turn therefore misses a
slot that moves to a node already visited. `GIMBAL SCAN` stops at such a slot instead, and the library takes the cursor to its owner.

## Order

The library gives requests in flight no order, since it may repeat any of them.

- Ordering by slot is simplest, but 40 random keys share a slot in about 5% of auctions (780 pairs, 16,384 slots), and each of those would take two round trips.
- So the order is by key: a request waits for the previous one on each of its keys. Reads wait for reads too, or the second could show an older value.
- A pipeline of reads of one hot key would then cost a round trip each. Equal reads that were all waiting when the first one left share its result.
- Writes to one key were not merged into a transaction, because they would get one version between them.

## Reuse

Commands without keys, logins, `MULTI`'s queue and `CLUSTER SLOTS` are the server's own code, run against a map of one node. The budget of memory and the limits
on strangers are the server's too. An `MGET` that spans slots is a header followed by one `GET` for each key, made as room allows, so it needs no limit of its own.

## What the hostile clients found

The server's attack on every command was run against a proxy with `--memory 256M`. Its peak was **744 MiB**, although the sessions kept to their budget.

| cause | change |
|---|---|
| The library's buffers kept the size of their largest request or reply, at every connection. | They are released. |
| An evicted connection kept its output until the end of the turn, and one poll of the library can fill hundreds of them. | It is freed at once. |
| Freed pages stayed with the allocator. | The proxy trims its heap as a server does. |

With all three the peak was 215 MiB. `FLUSHALL` first sent a write to each of the 16,384 slots, and the attack by 200 connections took 36 s. It now
scans to the next slot that has a key, and that attack takes 4.5 s.

A read's reply has no known size until it comes, so 512 pipelined `GET`s may bring 512 MiB. Refusing them would fail a fair client that sends
everything before it reads. Instead a large reply that finds no room is dropped, and the read is sent again when it is first in line.
