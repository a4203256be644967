# A pipeline stops at its first refusal

The promise of order excused a refused command. But stock libraries repeat one that gets `TRYAGAIN`, and report success. So a caller saw
[keys that never expired, and hashes that vanished](bugs/bug-a-pipeline-went-on-behind-a-refusal.md), with no fault. Each of a dozen places that refuse judged one request alone.

## The options

- **Never refuse, only wait.** That breaks the bound of 2 s, and a request that times out needs a rule anyway.
- **Close the connection after a refusal.** That is exact, but redis-py and ioredis then send again what was applied too.
- **Refuse what has been read by then.** A server reads 16 KiB at a time, so the `HSET` behind a `DEL` is often in the next read.
- **Send the later requests back to their connection**, as is done for costly ones. That recalls those of all slots, and they go again only when
  all others have returned, which in a failover is after their deadlines. This was rejected by reading.
- **Refuse the slot until the command is repeated.** A pool repeats on another connection, some clients never repeat, and a pipeline may hold the same command twice.
- **Refuse the slot until the client can have seen the refusal.** This was chosen.

## The design

Each request notes how many replies had left at the last pause in its connection's input, and the sum of those pauses. Time in the midst of a request,
or in which the server left input unread, is no pause. Whether a refusal stops a request depends on those notes, so the thread that read it, the shard that holds it and the proxy all ask one class, `PipelineStops`.
Refusals are known by their replies, where those pass, so a new reason to refuse is covered without a change.

A stop lasts for 0.3 s of pauses. TCP resends a lost packet after 0.2 s at the earliest, and redis-py gives up repeating after about 0.35 s. A lone request that was held for its 1.5 s has used that up, so its client loses nothing.
The refused command itself gets through after a rest of 40 ms, which keeps the hint of 50 ms true. A stopped request stops others, but does not prolong the stop, or a steady stream would never get through.

The first version let a read run behind a write that had been stopped by a refused read. It also gave stopped requests the reason of a time-out that was not theirs, which an existing test caught.
A model tester then found that a repeat lifted only the stop of its own kind, so `SET`, `GET` was refused for the whole 0.3 s. `LetsTheRepeatOfReadsAndWritesThrough` keeps that.

## A library that repeats in any order

ioredis in cluster mode repeats each refused command by itself, at a random node. One that goes round by `MOVED` is then overtaken, though the server stopped the pipeline: 60 to 70 of 1,000 keys got no expiry.

- **Hold a request for its user's next token, or for room to wait.** Not built. It only makes refusals rarer: a wait must end within 2 s, so a longer pipeline or a slow failover is refused and reordered as before.
- **Give ioredis no error that it repeats.** Every short refusal would reach its caller, lone ones too.
- **Let only one of the commands that depend on each other be repeated.** Chosen. The others get `ERR`, so their caller knows that they did not run. Then 0 of 662 acknowledged keys lacked their expiry.

That one is the first to be refused, which need not be the first that was sent: a later command can pass its user's rate while an earlier one is still held. `ClaimRepeat` decides where replies become final, so it covers both.

## What no server can do

The protocol does not say which replies a client had read when it sent a command. A client that stalls for over 0.3 s exactly between two commands sends the same bytes at the same times as one that has read the refusal and gone on without a repeat.
The second must be served. `MOVED` is followed at once, so its stop ends at the first pause. Only [its target is kept](bugs/bug-a-pipeline-was-sent-to-two-owners.md) for longer.

## Cost

A connection with no refusals pays a counter and a test for each request, and a request that waits is 32 bytes larger. Each refusal or redirect of an ordered connection takes a lock and a place in a table. None of this was measured.

## The finer rules, as of 0.4.0

The manual leaves these out, since a user seldom needs them.

A command may also have run without changing anything, and wait for an earlier write to commit. Later ones do not wait for it, so if it times out it gets `UNCERTAIN`, which libraries do not repeat.
A read gets that only if a later write in its slot is under way.

Nothing marks the end of a pipeline, so a server goes by the pauses in the connection's input. Once the refusal has been sent, the slot is served again:

| after | when |
|---|---|
| `TRYAGAIN` | the client has waited for 50 ms and repeats the first refused command; or its input has paused for 0.3 s in all since it sent that command; or 10 s have passed |
| `MOVED`, `CLUSTERDOWN` | the server has read to the end of a request and has no more at hand |

A pipeline is redirected to one server, which passes it on if the slot has moved again. So a `MOVED` may name a former owner, until the input has paused for 0.3 s in all, or for 10 s at most.
