# Scripts

**The problem.** Every rate limiter and lock that was tried on Gimbal failed, because they all send Lua. Redis lets a script run for as long as it likes,
and keeps what it wrote before an error. Gimbal promises that no request holds a shard for long, and that an error means "not applied".

## A script is one more command

[Commands already run optimistically](commands-run-optimistically.md): they read through a transaction, only gather their writes, and are run again after a miss.
So a script needed nothing new from moves or replication. It is atomic and replicated by effect because every command is.

The one addition is a savepoint, to undo a failed script inside `MULTI`. A plain rollback is wrong: reading an expired key logs its deletion, a script can
show in its error that the key was absent, and a backup with a slower clock would then bring the key back. So a rollback deletes those keys again.

**A wrong guess.** At first every error undid the script, because `ONCE` stored no errors and a repeat would have applied the writes twice. But a limiter that counts
and then returns `redis.error_reply` silently stopped counting. Now a *returned* error keeps its writes, and `ONCE` stores any reply that came with a write.
A *raised* error still undoes them: it is a fault of the script, and the meter's own errors must mean "not applied" anyway.

A rollback must also keep the count of deletions made earlier in the transaction. The first version forgot them, and an `EXEC` whose watched key had been
created and deleted succeeded.

## Bounding Lua

The [meter](one-meter-one-budget.md) adds up estimates, so that a refusal does not depend on the machine's load. The first plan was to charge for each instruction and
each library call. Reading Lua 5.1 for ways around that showed that **no estimate can be enough**, because single instructions do unbounded work without a call or an allocation:

- `a <= b` on long strings, worst of all when they are zero bytes;
- `a + 1` on a long string of digits;
- a lookup among keys that were made to collide, since Lua 5.1's hash has no secret;
- the compiler, which is quadratic in a long chain of `or`.

| option | trouble |
|---|---|
| Patch Lua to charge for each of these | It would no longer be Debian's library, with Debian's fixes. |
| Charge each instruction for the longest live string | A script that holds 100 KB of JSON would be allowed a few dozen instructions. |
| Stop at a time on the wall clock | A shard that was preempted would refuse an innocent script. |
| **Charge the estimates, and the thread's processor time where that is more** | Chosen. A script near 30 ms may pass on one machine and fail on another. |

Lua's hook runs at every call and every 64 instructions. That number is halved for each doubling of the largest live block beyond 16 KiB, which the allocator knows.
The processor time is a system call, so it is read at most every 50 µs. The simulator's clock reports none, and so its runs stay repeatable.
Nine such attacks are in `scripts_test.cc`. In one run each was stopped after between 26.8 and 31.7 ms of processor time.

**A wrong guess.** At first a script that ended within 50 µs never read the processor time, to save two system calls (45e2200). But a transaction can hold thousands of scripts, and
each got its first slow steps for nothing: an `EXEC` of 10,000 held the thread for 3.7 s, and succeeded. Now every run reads the time as it begins and ends, and that `EXEC` is stopped after 30 ms.

The hook cannot see inside a C function, so each was read for its worst case:

| function | what it could do | now |
|---|---|---|
| patterns | backtrack exponentially | our own matcher, compared with Redis's on 10,000 random patterns |
| `cjson`, `cmsgpack` | expand a table that holds another twice, 60 deep | our own. Debian's cjson allocates outside Lua's heap and has settings that last, and Debian has no cmsgpack |
| `string.rep('', 2^31)`, `table.insert(t, -2^31, 1)` | loop without allocating | charged before they start |
| `math.max`, `string.format` | convert one long string of digits 8,000 times | charged for their arguments' length |
| `table.sort` | take quadratic time | always given a function to call |
| `t .. t .. t`, with a C function as `__concat` | make 250 slow calls in one instruction | the reason why calls are hooked too |

**Ending a script.** An error raised in a hook runs `xpcall`'s handler with hooks switched off, so a handler that loops would never be stopped. Lua is therefore linked in its
C++ form, and the meter's own exception passes through it without running a handler. `pcall` and `xpcall` throw it again. Coroutines would be a third way to catch it, and are left out.

**Globals.** Redis patches Lua to have read-only tables. Here scripts see empty tables that forward reads to the real ones, and the four functions that write past a
metatable refuse them. A new Lua state for each run would need none of that, but would compile the script each time.

## Finding a script after a move

| option | trouble |
|---|---|
| Store it in each slot where it runs | 16,384 copies on three servers each, and still `NOSCRIPT` in a slot where it has not run yet. |
| Put it in the cluster's map | Any client could write to etcd, and `EVAL` would wait for the coordinator. |
| Ask other shards for it | New messages and a new kind of wait, and after a crash nobody may have it. |
| **Each node keeps what it was sent, as in Redis** | Chosen. Libraries must handle `NOSCRIPT` on Redis too, and those that were tried do. |

An `EVALSHA` becomes an `EVAL` as soon as it is read. A request that is held or queued then cannot lose its script. The proxy reads requests with the same code, so it sends only
`EVAL`, and its repeats under `ONCE` never meet a new owner that lacks the script. The price is the source in every relayed request.

## Rights

Lua 5.1 is an old interpreter inside the server, and at first any user who could read might send `EVAL_RO`. Now scripts are a right that a line of the users file must give, so
an upgrade gives it to nobody.

A user's key patterns must also hold for keys that a script makes up as it runs. By then the request may be on another thread, or at a server that knows only the proxy's login.

| option | trouble |
|---|---|
| Allow such a user only the keys in `KEYS` | Scripts that build their keys from a prefix would fail. |
| Pass the user along with the request | It must outlive a reload of the file, and the proxy would need a way to act as another user. |
| **Put the patterns in a line before the source, as the request is read** | Chosen. A line can only narrow what the script may do, so the server need not trust whoever wrote it. |

## A chain of keys in a move

A script that follows 3,000 keys, each named by the one before, takes 3 ms at rest. In a capped move it got `TRYAGAIN`: each key cost a round trip and a run from the start.
No pull can guess the next key. The slot with most misses is already copied first, so the cap is lifted while such a script waits. The flow controller still protects other requests.
A slot that its pace cannot bring in a second still gives that script `TRYAGAIN`, as one of 90 MB did; the keys that it has pulled stay, so its repeats get further.
`known/a-chain-of-keys-is-followed-in-a-slow-move` shows that, and is expected to fail. To hold the script for longer would break the promise of an answer within 2 s.

## The finer rules, as of 0.4.0

The manual leaves these out, since a user seldom needs them.

- **It may run for 30 ms**, like any request. After that it gets `ERR the request would take too long`, which `pcall` cannot catch. There is no `BUSY` state.
  A script that needs more than 0.2 ms is stopped, and starts again in the queue of costly requests.
- **It may be run more than once**, for example when it reads a key that a move has not brought yet. Only the last run has any effect.
  Each run after a pull gets the same `math.random`. From the eighth it gets the same `TIME` too, unless another script of the slot has seen a later one.
  While a script that has missed 32 keys in a row is waiting, the move ignores its `--max-rate`. One that follows thousands in a slot of over 30 MB may get `TRYAGAIN` meanwhile.
