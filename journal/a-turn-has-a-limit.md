# A turn has a limit

A connection gets 16 KiB of requests a turn, which was taken to bound the turn. It bounds only ordinary requests. A reviewer sent 3,000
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

**Not solved:** requests that were held, for a handover or a key, are all run again in the turn that wakes them, however long that takes.
