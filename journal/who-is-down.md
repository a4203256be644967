# A server is down when two witnesses agree

**Problem.** Silence has four causes: the server, the link between two servers, the coordinator's own link, and the
coordinator's own pause. Ejecting a healthy server costs a copy of all that it holds; waiting costs an outage.

**Choice.** A server is down when a peer calls it silent and the coordinator has missed its reports for 300 ms. A shorter
time would gain little, since writes wait 420 ms for the dead server's promises anyway. If both ends go on reporting
through a complaint, the link is blamed. If only the coordinator misses it, its peers' lack of complaint vouches for it.

The coordinator measures all this on a clock that skips its own pauses (no step counts for more than 50 ms), instead
of having a grace period after each. A starved coordinator thus grows patient by itself. With no witness at all it
ejects a server only after it has heard most of the others for 2 s; nothing could be repaired sooner, since such a
server's tablets have no member left that is heard.

**What was wrong.** The first version asked only whether a tablet could *serve*. Fault tests on real processes found two
tablets that served and never *settled*:

- A member that no coordinator heard was rightly kept, but could never report itself complete, so the donors were never
  freed. Settling without its word was considered and dropped: a member can have to start an empty copy, and only it
  knows. It is now replaced, in just that tablet, after 2 s.
- With every server full, a failover takes a full one, since reads must come back. Nothing moved the copy on when an
  empty server joined. Now a filler that is nearly full and has not progressed for 2 s is replaced, if another fits.

Under the first form of that rule, copies were seen back on servers that were full. It took the full server's unused
memory as the headroom that the next must leave, and pulls in flight can make that negative; we think that was the
cause. It now asks only whether the copy fits under the point where pulls stop.

**Not the coordinator's to solve** (see [a hard memory budget](a-hard-memory-budget.md)). Four servers of 32 MB written to until all refuse, then one replaced: the newcomer stops pulling just
short of what its predecessor held, because writes are admitted a little past the point where pulls stop (we saw
32,335 KB held against a limit of 32,256). Letting pulls use half of the headroom was not enough, and a larger headroom
broke overwrites at 85% live. Both were taken back. A server that restarts with its old copies from disk is full before
it is given anything, which blocks the same repair.
