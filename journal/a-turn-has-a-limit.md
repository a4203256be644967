# A turn has a limit

[One meter and one budget](one-meter-one-budget.md) have since replaced these limits.

A connection gets 16 KiB of requests a turn, which was taken to bound the turn. It bounds only ordinary requests. A model reviewer sent 3,000
short, costly ones in a pipeline, and timed a `PING` on another connection (one run each, on a busy machine):

| request | before | after |
|---|---|---|
| `HGET` of a field that a hash of 30,000 lacks | 928 ms, and the server was declared down | 26 ms |
| `HLEN` of that hash | 819 ms, declared down | 27 ms |
| `FLUSHALL` with no keys | 396 ms, declared down | 41 ms |
| `SCAN` that matches nothing | 146 ms | 23 ms |
| `DBSIZE` | 61 ms | 19 ms |

Now the shard reads the clock at every eighth request of a turn. After 10 ms each connection runs one more request, and leaves the
rest for the next turn. Giving each command a price would need no clock, but a hash's depends on its size, and every new command would need one.

Requests that were held, for a handover or a key, get 10 ms of their own in each turn, and the rest of them are postponed to the next.

## Transactions need prices after all

`EXEC` cannot stop halfway, so it can only be refused. By the clock, the same transaction would pass or fail with the machine's load. So
the few things whose cost the request's length does not bound carry an estimate: 50 ns for a field of a hash, 1 ns for a byte passed over
in search of one, 3 ns for a step of a pattern, 200 ns for a scanned key. These are guesses, meant to be high; `HLEN` of 90,000 fields is
priced at 4.5 ms and took about 1 ms on a busy machine. Past 50 ms the transaction gets an error, and writes nothing. The estimates also count
toward the turn's 10 ms, since sixteen costly requests can run before the clock has been read twice.

**Not solved:** every connection runs one request in each turn, so hundreds of connections that all send costly ones still make a long turn.
