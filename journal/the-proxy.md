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

Fifty connections with 500 requests each filled the library of a small proxy, and the rest were refused. Now a connection's window shrinks from 512 requests
to 8 while the library is half full.

## What it costs

`gimbal bench --auction 40 --rate 40000 --writes 0` against six servers on one machine, for 3 s with the library and then through the proxy, five times in turn.
The machine had 32 cores and a load average of 110 to 140, so these figures are only rough.

| median of an auction, µs | | | | | |
|---|---|---|---|---|---|
| the library | 324 | 332 | 344 | 336 | 364 |
| the proxy, as 40 pipelined `GET`s | 528 | 492 | 490 | 465 | 493 |
| added | 204 | 160 | 146 | 129 | 129 |

On a quiet machine, in three turns, the library took 350, 338 and 339 µs and the proxy 544, 523 and 496. So it adds 157 to 194 µs, and **misses the goal of 150**. The proxy used about 0.7 s of CPU for each 3,000 auctions. In a profile 44% of that
was the kernel's, and no function of the proxy's own had more than 2%.

The start of an `MGET`'s reply is sent as soon as it is known, which costs a send and wakes the client for nothing. Holding it until the reply is whole was tried, and
dropped: one connection did 3,200 to 5,300 `MGET`s of 40 keys a second before, and 3,500 to 5,200 after. `redis-benchmark` first showed the change as three times
slower, because it stops its clock at a reply's first byte.

## A crowd can make an innocent client wait

The hostile-client test runs the proxy with a timeout of 30 s, so it retries where a server would refuse, and does all the work that is asked of it: in one attack, 40,000 reads of a megabyte or more. On a busy machine single
attacks took 12 to 47 s, and once over the test's 60 s. We counted that limit from the last answer instead, and took that back, since a proxy that only trickles would have passed. So the test can fail until the proxy is quicker under such a crowd. The same runs showed a real weakness, which [has since been mended](bugs/bug-a-crowd-shut-a-client-out-of-the-proxy.md): the innocent client got
no error, but waited up to 14 and 20 s. All of a proxy's clients share one connection to each server and one budget of memory, and we have not found which of those it waited for.

## Whether the tests can fail

With `ONCE` taken off the library's general writes, `test_lost_replies_make_no_write_apply_twice` fails, because a counter's writes do not add up. With the order on keys switched
off, the test of pipelines fails.

## Commands that span slots

Rails's `write_multi` stored nothing through the proxy and raised nothing, because it swallowed the `CROSSSLOT` of an `MSET`. So `MSET`, `DEL`, `UNLINK`, `EXISTS` and `TOUCH` are cut into one
request for each slot. An error promises that nothing was applied, so one that meets only some parts becomes `UNCERTAIN`.

*Not chosen: splitting `MULTI`*, in which Django's `set_many` and Keyv's `setMany` wrap their writes. The proxy cannot tell those from a transfer of money, which must not be half done.
