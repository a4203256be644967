# Keyed hashing

## The problem

Keys were hashed with XXH3 and its public secret. A key of 17 to 32 bytes that begins with the secret's first word has its second word
multiplied by zero, so any number of keys could share one hash. One `MSET` of 32,000 such keys took quadratic time at each owner that a
retrying client was sent to, and left every tablet unavailable. A scan cannot stop among keys of one hash, so a `FLUSHALL` of long
ones also made a log entry that no peer would accept.

## Which hash

`SCAN` shows a client the order of the hashes, and its cursor is a hash. So the hash must keep its secret from someone who sees its
outputs. XXH3 with a seed, abseil's hash and the universal hashes claim no such thing; a pseudorandom function does.

Nanoseconds for one hash, the best of 60 runs on a busy machine. The first figure is for independent hashes, and the second for
hashes that each wait for the last.

| bytes | XXH3 | SipHash-1-3 | AES-128 CBC-MAC, with AES-NI |
|---|---|---|---|
| 8 | 2.2 / 8.2 | 8.2 / 12.2 | 6.0 / 14.0 |
| 22 | 3.0 / 7.9 | 9.8 / 13.9 | 10.0 / 25.4 |
| 44 | 4.1 / 10.4 | 15.7 / 20.5 | 14.7 / 36.7 |
| 100 | 6.8 / 12.1 | 30.0 / 34.7 | 34.3 / 82.1 |
| 1,000 | 65 / 69 | 266 / 270 | 639 / 724 |

We expected AES to win. It does not, and it would need a second implementation for other processors. SipHash-1-3 costs 7 ns more on a
key of 22 bytes. A read hashes its key twice, and the first time it is waiting for memory anyway. OpenSSL offers SipHash only through its
general MAC interface, so we wrote the function from the paper, and a test compares it with OpenSSL's.

## Where the secret comes from

Tables inside one process use a secret that the server draws when it starts. They are the pending log's index, a transaction's
writes, the keys being pulled or waited for, the counts behind `WATCH`, and the fields of a hash. `ONCE` records are in the index.

The index needs more. A scan goes on at another server after a move, and bulk data merges fastest when both sides have the same order.
A server also builds its indexes from its disk before it has a map. A new field would have had to go into the map and into the files,
and a change to the files takes two releases. But every map and every block on disk already carries the cluster's number, which is
drawn from `/dev/urandom`, and which programs of format 2 keep and pass on. The secret is derived from that. So an old cluster has a
secret as soon as it is upgraded, and nothing needs to be agreed.

- The number has 63 random bits. Deriving the secret takes 4,096 hashes, so a search costs about 2^75 of them.
- A map that `gimbal recover` rebuilt used the number as the id of a placeholder server, which a client might have seen. That id is now
  a hash. `CLUSTER MYID` comes from a separate draw.
- Such a map has a new number. Each copy therefore keeps the secret that it was made with, and the loaded ones serve only as donors.
- A backup could be installed before its first map, and would then have had no secret. It now waits for the map.

In a rolling upgrade the two kinds of server order keys differently. Pulls name keys by their bytes, and a filler hashes what it
receives, so moves only lose the quicker merge. A cursor of `SLOTDUMP` from the other kind would silently skip keys, so new cursors
have bit 32 set and each kind refuses the other's. `GIMBAL DIGEST` still uses XXH3, so that copies on both kinds can be compared.

## A secret was not enough

A client need not predict hashes, because `SCAN` sorts its keys by them. It can write many keys of one slot, keep those that the first
page lists, and delete the rest. The index is linear probing in the order of the hash, so keys from a narrow range form one run, and each
insertion passes or shifts much of it. Hiding the cursor would not help, since the order itself gives the range away.

| inserting 32,000 keys into one slot | keys tried to find them | with a secret only | with sampled homes |
|---|---|---|---|
| ordinary | 32,000 | 5 ms | 7 ms |
| from a hundredth of the range | 3.2 M | 264 ms | 18 ms |
| from a thousandth | 32 M | 370 ms | 20 ms |

These are single runs on a busy machine. A few million writes thus bought an `MSET` that outlasts the failure timeout, and could be
sent again for ever.

We considered placing keys within a table by other, unseen bits of the hash. That would make a scan's step a whole table, and end the
sorted merge. Changing a crowded slot's secret would read all its records at once, and break its cursors. What was built rests on the
observation that a table needs only that a higher hash never has an earlier home. When an insertion takes over 1,024 steps, or a table
is built with a long run, it is rebuilt with one sampled hash for every 16 cells, and finds homes by a binary search of those. A client
who keeps aiming at one place needs some hundreds of insertions for each further rebuild. Ordinary tables pay one predictable branch. In
`store_benchmark` a move merged 39 to 45 M records a second before both changes, and 39 to 49 M after.

Crowded keys at first still shared one table, whose rebuilds took time in proportion to it. Such a table is now
[cut into pieces](bugs/bug-keys-in-scan-order-stalled-all-copies.md).
