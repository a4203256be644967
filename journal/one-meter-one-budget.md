# One meter for a request, one budget for a turn

**The problem.** [A turn had a limit](a-turn-has-a-limit.md), but only a few commands said what they cost, and every connection ran at least one request in each turn.
A hostile reading of the code found four ways through, and each got a server declared down:

- One read-only `EXEC` of 10,000 `MGET`s, each of which built 64 MiB and was then refused. Retried at each new owner, it took all three copies.
- Single requests that nothing counted, such as `COMMAND DOCS` of 65,000 names.
- 300 ordinary clients on one large hash. A write that found the log full had already run, and all of them ran again at every wake.
- `GIMBAL DIGEST` read whole slots at once. (This one was found by reading, and not tried.)

## The meter

A command can read and write only through `Transaction`, and reply only through `Reply`. Those now charge a `WorkMeter` before each step. The meter **throws** when it is past its
budget, and `Commands` catches that and discards the run. This was already safe: [commands run optimistically](commands-run-optimistically.md), and have no other effects.

- *Not chosen: returning a failure.* Every loop in every command would have to check it, which is the thing that was forgotten.
- *Not chosen: a clock.* The same request would pass or fail with the machine's load. The prices are guesses, set so that an `MSET` or `MGET` of as many 20-byte keys
  as a request can carry fits in the 30 ms.
- `Get()` charges for the whole value, and `Peek()` does not. So a command that forgets is overcharged, and `EXISTS` has to ask to be cheap.

A reply may now have 16 MiB instead of 64, since building one is a single step.

## The run queue

Serving connections in turn is not enough: 300 costly requests of 20 ms would be ahead of an innocent one for 6 s. Ordering connections by the time that they have used fails too,
because a new connection has used none. What is needed is the cost of a request before it runs, and the meter gives that: every request is first run with a turn's 200 µs.
One that is stopped waits in a lane of its own, from which a turn takes one. Since charges come before the work, a pass over a large hash is stopped at its first lookup.

That lane is served at the *start* of a turn. Were it served at the end, a short request would wait for one costly request before it was read and for another before its reply was sent.

## Goodput

A write is no longer run while its tablet's log is full, and the log counts as full until half of it has committed. With `HINCRBY` on a hash of 30,000 fields, on a busy machine:

| | a second, from 2 clients | from 300 | errors in 20 s |
|---|---|---|---|
| the first version | 439 | 387 | 170,270 `TRYAGAIN`, 207 `UNCERTAIN` |
| with the two changes below | 468 | 395 | 344 `TRYAGAIN` |

- **A wrong guess about lateness.** A connection's wait counted against its next request, which might have been lying unread. A client that waits for each reply
  has none lying there, and was refused for nothing. Now the transport offers a blocked session one more read, and the wait counts only from when input is known to be waiting.
- **A queue in order of arrival runs every write just before its deadline**, and the write then ends as `UNCERTAIN`. So a write that load has delayed is refused once it has less than 500 ms left.

## What an innocent client sees

`./dev bench hostile` sends every command at its largest, and times a `GET` and a `SET` on another connection. The goal is 50 ms, and **it was missed** in these runs,
which were unpinned on a machine with a load of 25 to 35. The slowest answer in ms, one run each:

| attack | at first | with the two changes below |
|---|---|---|
| one request at a time | 74 | 56 |
| in `MULTI` | 64 | 59 |
| pipelined | 15 | 13 |
| 200 connections, in `MULTI` | 68 | 75 |
| 200 connections, the largest requests | 812 | 55 |
| 200 slow readers | 45 | 48 |

- A short write that waited for room in the log was woken in the right turn, but a costly write could run before it and fill the log again. Now woken requests go first.
- Two hundred connections could all double their input buffers in the same round of reads. Now a request of over 256 KiB is read one piece for each slice that it gets.

The slowest transactions were of `INCRBYFLOAT` on 1e4900, whose price has since been raised.

Of the time that an 8 MiB write takes, much is page faults, because jemalloc unmaps so large a buffer as soon as it is freed. With `oversize_threshold:0` such an `MSET` took
about 50 ms instead of 120 on a busy machine. But the owner's peak resident memory in the hostile test rose from 520 and 532 MiB to 555 and 585, on a budget of 512, which breaks
the bound of 1.1 times. So it is not set. Even without it the peak reached 555 MiB in later runs, since the heap was trimmed only on servers of 1 GiB or more. Trimmed on all, three runs gave 503, 523 and 538.

On a quiet machine, at d7cef9f, one run of twelve attacks gave no error, and no server was declared down. Nine kept the slowest answer under 36 ms. **Three missed the 50 ms**, all with the largest writes: one at a time 70 ms, from 200
connections 80 ms, and multiplexed 107 ms. The hot hash served 448 increments a second to 2 clients, and 489, 520 and 496 to 30, 300 and 2,000.

## Not solved

- A short write waits behind an 8 MiB entry of its own tablet until three servers have that entry.
- Costly requests are served in order of arrival, so an honest read of a 1 MiB value waits behind a crowd of hostile ones, and may get `TRYAGAIN`.

## The rules in 0.4.0

### Bounding a request

No client can hold a shard for long, whatever it sends.

- **The meter** (`tablet/work_meter`). A command reads and writes only through a `Transaction`, and replies only through a `Reply`. Both charge an estimate
  for each step, so a new command is bounded without any code of its own. A command that passes 30 ms is stopped, changes nothing, and gets an error.
- **The input queue** (`scheduler/input_queue`) says which sockets are left unread: those of deep pipelines and batch jobs while short requests wait, and in an overload those of the clients that rank last.
  While the machine's link is full, `scheduler/link_budget` says how many bytes they may cause, so that pings and entries still get through.
- **The run queue** (`shard/run_queue`). A connection yields after 200 µs of requests. A request that alone needs more is stopped, and is run again later with the whole
  30 ms. A turn runs at most one of those, and then reads new input. A command or an `EXEC` is never paused halfway.
- **The session** (`shard/session`) has one queue that puts replies in order (`shard/reply_queue`), and one rule for how long a request may wait (`shard/request_deadlines`).
  The time in the socket counts against that wait, and so does the time for which most of the shard's peers have been silent.
- **Writes wait for room before they run.** While a tablet's log is full, its writes are held without being run.
