# Checking invariants in the simulator

**The problem.** The simulator judged a run by what clients saw, and by comparing the copies at its end. The rules that keep those right were
in people's heads, or in comments such as "only while sealed". A broken one showed late, far from its cause, and only if a client happened to read the right key.

**Types first.** A `Copy` had its pending entries, its leases and two flags from the disk in every state, and each caller had to know when they meant
something. They are now the fields of its sealed state. The active state holds only a pointer to its replica's commit point. That pointer also removed
the one reason for which the slot table included the replica, so the two no longer depend on each other.

**What to check after each turn.** A turn takes a few microseconds in the simulator, and a shard has 16,384 slots.

| option | outcome |
|---|---|
| every slot after every turn | Not tried: it is thousands of cache misses for each turn. |
| only the slots that the turn changed | Not tried: the production code would have to keep a list of them, only for the tests. |
| every replica and waiting request, and one slot | Chosen. The slot advances by a large odd stride, so that a few dozen turns touch every tablet. Most of a slot's invariants break for a whole tablet at once. |

A run ends with a check of every slot of every member. With these checks (cf1124c), 209 runs of the stories and three swarms took 59.0 s of CPU time, against 52.3 s
without them (3e19b13). The two ran side by side on a busy machine, once, and gave the same fingerprint.

**Planted bugs are not caught by invariants.** The checks are off while a bug is planted. Otherwise an invariant would catch it first, and nothing would show any
longer that the stories and the history checker can see the harm.

**What it found.** The invariants held in the first 4,926 runs, which included every aimed crash. After an unrelated change, 2 of 60 runs of `swarm-of-restarts` broke one.
A new copy was written to the disk before it was given its epoch, and the epoch followed in the next item. A crash between the two left a copy with
a commit point and no epoch. It was empty and covered no writes, so no client saw harm. A copy now has an epoch from the start. The invariants' main use is in changing the code: they
say what a change must keep true.
