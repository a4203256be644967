# A slot remembers how far it has forgotten

**Problem.** A server could not tell a `ONCE` request that it had never seen from one whose outcome it had erased. So safety rested on the sender's clock.
Deadlines on the server's clock, a count of pauses, and witnesses among the servers each closed one case and left another: [a frozen proxy](bugs/bug-a-frozen-proxy-applied-a-write-twice.md) still repeated a write.
A caller's own repeat that arrived after 82 s ran again too.

**The rule.** A named write runs only if its outcome, had there been one, would still be stored.

- A name may be dated: `seq@born`. Its outcome expires 75 s after `born`, or after it ran if that is later.
- The owner logs a **floor** over the outcomes that have expired and are 72 s old by its own running time. The floor has their highest version and their latest expiry.
- Members and loads erase only what a committed floor covers.
- A dated request with no outcome is refused if its outcome would have expired by the floor.

If an attempt ran and its outcome is gone, a floor covered it, and that floor is at or above the date. No clock appears in this argument. Clocks decide only how often a fresh request is refused.

**Options**, compared on paper.

| option | why not |
|---|---|
| A session with a lease for each client, as in RIFL | It puts a lease service in the path of writes, and each slot needs state for each client. |
| Date a name by the slot's log position, as `SINCE` does | It needs no time at all. But a client would have to know a recent position in every tablet, where one time serves them all. |
| Let each member erase by itself, and keep the floor as a mark beside the copy | Every pull and file would have to carry the mark. As a record it needs no new code there. |
| A separate word, `BORN ms` | The command `ONCE` has its key at a fixed place, by which stock clients route it. |
| Drop `GIMBAL DEADLINE` for named writes | The floor makes it needless for repeats. But it also keeps a write that timed out from landing a minute later, which `gimbal flush` and callers rely on. |

An outcome's record is as it was, so older ones load unchanged. Files of format 1 have no floors, so from them a load leaves out the outcomes that had expired when the stream ended.

**Who dates what.** The library dates its names by the servers' time, which it reads with `GIMBAL CLOCK`, and carries forward on its monotonic clock. A frozen client is therefore behind, and errs towards refusal.
If a name's only attempt is refused, it takes the date that the error offers, so a wrong clock costs a round trip. A caller's bare name may be a repeat already, so the library dates it 70 s before its timeout ends.
When the proxy learns that its clock has missed some time, it treats that as a pause, so input that waited in its sockets is not dated by the new reading. `base/once.h` derives the times.

**What went.** `LostTime` and its witnesses, the reading of every server's clock each minute, the courier's limit of 50 s on a doubt, the files' note of old outcomes, and the loader's guesses. A load now reads no clock.

**Wrong guesses.**

- We meant to raise the floor to the present time, which is simpler than finding the latest expiry. But clocks that were a month ahead for a moment would have left every floor there.
- With only the owner's knowledge of age counting, a slot that kept changing its owner could keep its outcomes for good: `LogAges` knew only of slots that the shard had held exactly 72 s before.
  It now keeps what it has once known. `outcomes-go-though-their-slot-keeps-moving` failed without that.

**Cost.** Each slot that has had an outcome keeps its floor. With all 16,384 that was 2.3 to 2.6 MB on each of three servers. An outcome stays for one more round of expiry, about 3 s, and a slot in use gets one small entry in each round.
A dated write looks the floor up. On a busy machine, a pipelined `SETV` under `ONCE` took 3,830 ns of its owner's CPU before (2,892 to 4,259, in 15 alternate runs), and 4,078 ns when dated (2,932 to 4,510). Those slots had no floors yet.

If most clocks are set back, floors are ahead until the time has caught up. Until then the library's writes to those slots take a second round trip, and callers' dated names, and bare ones through the library or the proxy, get `UNCERTAIN`.
Lowering a floor would end that, but would put a clock back into the argument.
`test_a_callers_own_name_runs_after_every_clock_is_set_back` shows it, and is expected to fail.

If they step forward, the proxy sees just what it would after being frozen with its own clocks, and refuses bare names for about 2 s. It cannot tell the two apart, and running such a name could run it twice.
`test_the_proxy_runs_a_callers_own_names_after_every_clock_steps_forward` shows that, and is expected to fail too.

**Tests.** `sim/stories/repeat_stories.cc`, `swarm-clocks`, `src/client/repeats_test.cc` and `tests/test_clocks.py`. With the check of the floor switched off, `swarm-clocks` fails in 14 of 100 seeds.
The proxy of 60206d1 made 30,000 increments at these servers, through a crash, and each counted once.

## What no server can fix: a bare name that arrives after its 60 s

Take two runs. In one, `ONCE 7 1` ran long ago, and its repeat arrives now. In the other, it arrives now for the first time. The bytes are the same, and the server must run the second and not the first.
So its state must differ between them, for every name that a caller may ever choose, and for ever. That takes memory without bound.

The highest `seq` of each client would be less, but is still a record for each client in each slot, for ever. It would also refuse a client's requests that overtake each other. The only other way is for the request to say how old it is, which is `@born`.

## Nor a stock client's resent write

In one run an `INCR` takes effect, its connection breaks before the reply, and the library sends it again on a new one. In the other the reply arrives just before the break, and the application sends a second `INCR`.
The server sees the same bytes in both, and the right counts differ. Only a name in the request tells them apart.

## The rules in 0.4.0

### Named writes

A named write **must** run only if its outcome, had there been one, would still be stored. An outcome expires 75 s after its request was born, or ran if that is later.
Each slot has a **floor**, which is a record too. The owner raises it, by a log entry, over the outcomes that have expired and whose commit it has known of for 72 s of its own running.
A member, or a load, **must** erase only what a committed floor covers. A dated request with no outcome **must** be refused if its outcome would have expired by the floor.
`src/base/once.h` has the times.

A name of the library's may be on a **track**, as `>seq@born`. Its client **must** have finished with every lower number that it has sent to that slot, and **must not** have dated one later.
The slot keeps one outcome for the track, with its number, and **must** refuse a lower one. A client uses tracks only while all its servers answer `GIMBAL FORMAT` with 8 or more.

A write that follows `GIMBAL DEADLINE` is checked against the
server's monotonic clock each time that it would run, and gets `UNCERTAIN` when it is late. The clock includes any standstill that the processor's counter has shown.

A `TRANSACT ... INTURN` stands for several requests, so it takes a version for each write. The entry has the last, and each of the others goes to an entry that changes no key.
