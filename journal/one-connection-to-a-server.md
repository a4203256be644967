# One connection to a server

**Problem.** An auction reads 40 keys. On 60 servers of 5 shards that took a message for nearly every key, because a client had to ask each shard at its own port.
A message costs both ends many times what a key does. Each client also kept two to six connections to every shard, because replies
came in order: writes needed a connection of their own, and so did getting round a read that was held.

**The protocol.** `GIMBAL MULTIPLEX` makes a connection reach every shard of its server. Requests stay ordinary RESP. They are numbered
by their position, and each reply follows its number, so the requests carry no extra bytes and the server uses the parser that it had. A batch
command such as a cross-slot `MGET` would have made one held key hold up its batch, and would not have carried writes.
The server finds the shard from its own map, so that a client needs to know only which server holds a slot.

**One request path.** A request that reaches another shard runs there in an ordinary `Session`, taken from a pool and kept until the reply is made.
So the rules for reads, the deadlines, the meter and the run queue apply to it without a second copy of any of them.

## Reaching another shard

- **Forwarding** (73dd433): every request goes through an inbox to its shard's thread, and its reply comes back the same way. Each
  shard's replies are sent as they come, so one message can get several in return.
- **Any thread reads any slot** (e0d4fc0): each shard has a lock, which its own thread holds only inside calls into `Shard`. The thread that received a read
  tries that lock for a few microseconds and runs the read itself. It forwards only writes, reads that must wait, and reads that found the lock taken.

`./dev bench auctions --servers 15 --rate 40000 --clients 6 --bench-flags=--auction=16` gives a message about as many keys as the large shape does. These are two runs of each, in turn, on 32 cores
with a load average over 100, so only the counts and the CPU times mean much. Idle servers used 19 to 25 µs for each key of that rate, which is subtracted here.

| | a connection to each shard | forwarding | any thread reads |
|---|---|---|---|
| messages for an auction of 16 | 14.5, 14.3 | 4.8, 4.9 | 4.8, 4.8 |
| connections to a server | 14, 14 | 1, 1 | 1, 1 |
| servers' µs a key, only reads | 33, 47 | 41, 40 | **18, 23** |
| servers' µs a key, 8 reads to a write | 44, 46 | 58, 55 | **39, 43** |
| clients' µs a key, only reads | 21, 26 | 12, 11 | 10, 11 |
| clients' µs a key, 8 reads to a write | 20, 22 | 12, 11 | 12, 12 |
| median auction in µs, only reads | 3,015, 893 | 1,497, 2,252 | 485, 861 |

Forwarding alone saved the servers nothing: it replaces a message by the waking of two threads, and waking is most of what a message costs. So reads take the lock, and forwarding remains only for what cannot.
The price is one rule, that every entry into `Shard` which changes its state takes the lock. Nothing is lock-free, a visitor sends no message and leaves no work behind, and ThreadSanitizer
runs reads from other threads through writes, expiries and moves.

**Writes became dearer.** Four in five arrive at the wrong thread, and wake their shard and then the connection's thread again. With 8 reads to a write the servers use about 0.9 of what they did,
against a goal of 0.6. What remains is the cost of a write: fewer peers for each shard, and a reply sent by the shard's own thread, have not been tried.

**Prefetching.** A visitor at first read each record cold. Fetching a batch's records at every shard first took batches of 100 reads, on five servers of two shards, from 3.3 and 2.8 µs of server time a key to 1.9 and 2.0.

## What was wrong at first

Forty connections that asked for replies of 7 MiB and read none took a full server to 1.11 times its memory.
A connection could have any number of costly reads under way, so it now has one. A long reply was copied into the connection's buffer, and a stopped run left its buffer uncounted.
Mending those was not enough, and ordinary connections reached 1.10 with the same requests. The heap was trimmed only after an account had *shrunk*, but a growing reply frees each buffer that it outgrows.
With growth counted too (c261b75), seven runs gave 1.05 to 1.06.

**What a hostile reading found.** The first limit on unread replies applied only to reads, after they had run. But `GETEX`, or a `TRANSACT` with a watch, is routed
as a write and can have as long a reply. Three connections that sent those and read nothing took a full server of 512 MiB to 1.39 times its memory, and a fourth
took it to 2.58 times while its thread stood still for 200 ms. Refusing writes while the waitlist was overfull bounded only the replies that awaited a commit.
Now the limit is part of the request's budget, so the meter stops any request before it has an effect. The same attack then gave 1.14 times at 512 MiB, where the
full server had 1.05 before it, and 1.04 times at 1 GiB.

Each forwarded request also had its own place in the run queue, so one connection could have thousands. Another client's `GET` of 1 MiB waited up to 549 ms behind
them. Now a connection's requests go to the back of their lane together, and that `GET` took 15 ms at most.

## Old and new on a machine of their own

One run each of `./dev bench auctions`: 60 servers of 5 shards on 32 cores, with 300,000 keys a second offered. The old client and server are those of 7c6fe87, and the new those of d7cef9f.

| reads only / 8 reads to a write | old | new |
|---|---|---|
| keys served a second | 207,000 / 170,000 | 299,000 / 300,000 |
| messages for an auction | 36.7 / 51.1 | 15.1 / 18.0 |
| connections to a server | 14.4 | 1 |
| servers' CPU for a key, µs | 70 / 105 | 41 / 70 |
| clients' CPU for a key, µs | 37 / 43 | 13 / 14.5 |

The old code could not keep up, so its latencies mean nothing, and its costs are those of an overloaded machine. The new code with writes was near the machine's limit too: 4% of auctions were late before any fault, and 4 to 44% between faults.
So this run says nothing about late auctions after a fault, and the servers' 0.66 misses the goal of 0.6. Sixty servers need more than one machine.

## The rules in 0.4.0

### Multiplexed connections

After `GIMBAL MULTIPLEX`, each reply is preceded by an integer:
the number of its request, counted from 0. The requests are independent and have no order, even for one key, so one that waits holds up no other.
The login, the protocol and `READONLY` stay as they were. Only commands on keys (not `WATCH`), `PING`, `GIMBAL MAP`, `CLOCK`, `DEADLINE` and `GAP` are allowed.

Each request follows the rules above at the shard that holds its slot, whichever thread runs it. The server stops reading a connection that has 4,096 requests
or 8 MiB waiting, or one read that needs more than a turn's budget. While the connections to one shard have 65,536 waiting together, it stops at 16 for each.
While 4 MiB of replies are unread or wait for a commit, a request that was held,
or forwarded to another thread, gets `TRYAGAIN` if its reply would pass 1 KiB, and changes nothing. All of a connection's requests together get one connection's share of a shard's time.

`CLIENT CAPA LARGE-APART` before `GIMBAL MULTIPLEX` makes a connection on which no request waits behind megabytes. On it, a command that needs more than a turn's budget,
or a reply of over 64 KiB, gets the error `LARGE` and changes nothing. The client then sends that command on another connection.

After `GIMBAL GAP n`, a reply that has had to wait, as for a commit, goes with the answers to the connection's next input, or after n ms more.
[A gateway](../docs/clients.md#the-gateway) says this while it keeps its own packets that far apart.
