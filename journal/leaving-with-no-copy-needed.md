# A server leaves only when no tablet needs it

This replaces the rule in [Leaving is an early repair](leaving-is-an-early-repair.md) for when a server may exit. The handover is the same.

## The problem

Five servers without disks were restarted one at a time, waiting for `/readyz` after each, as a StatefulSet does. Bulk traffic was limited to
4 Mbit/s, so that repairs lasted as they do on large servers. The roll lost 52% of the keys. There were three causes:

- A server exited once two complete copies stayed, or after 15 s whatever it held. The 15 s were chosen to fit Kubernetes' grace period. That
  was the wrong aim: when the supervisor kills a server, at least the decision is the operator's.
- `/readyz` passed as soon as the new process was in the map, so the next server was stopped during the repair.
- A server that the map had down took itself for "a member of nothing" and exited at once, though it could hold the last copy.

## When to exit

| option | why not |
|---|---|
| Keep "two complete copies stay", and only remove the timeout | A planned restart would still use up one of the two failures that are survived, for as long as a repair takes. |
| Stay until no tablet names the server, with no exception | Signalling every server, as a machine's shutdown does, would never end. |
| Let a server without a disk go when it has nowhere to hand over and two other copies exist | It gains only a cluster of three, which cannot write meanwhile. It needs an argument about servers that decide at the same moment. |
| **Stay until no tablet names it; with a working disk, also save and exit when nothing can take its copies** | This was chosen. An exit then never destroys a needed copy, which the simulator can check directly. |

Only the last was built. Its cost is that stopping servers without disks takes a second signal, which `gimbal local down` sends.

A shard could not tell a slow repair from a dead coordinator, because the coordinator spoke only when the map changed. It now answers each report
of a leaving server with an empty update. An older coordinator does not, and then a server with a disk exits after 15 s without news.

## What the probe waits for

If `/readyz` simply meant "the cluster is healthy", one crash would take every server out of a Service at once. So it waits only until the
process has seen one fully replicated map, and then stays true. A new process may own tablets before that, so its name must resolve, and
[the guide](../docs/upgrades.md#under-systemd-and-kubernetes) asks for `publishNotReadyAddresses`. `/servingz` has the old meaning.
None of this has been run under a real Kubernetes.

## What the tests then found

- **A capped move held a leaver.** The existing test that stops six servers during a move at 20 KB/s waited 60 s in vain for the first, which
  was a donor. The coordinator now lifts the cap. The first attempt failed too: the code that shares a cap among a move's pieces put it
  back in every round.
- **A server that had left was recruited.** `swarm-sigterm` had one outage of over 2 s in its first 4,500 seeds. A leaver exited, and 130 ms later,
  before it was declared down, it was chosen for a repair while links were breaking. The epoch's other two members were
  cut off and paused, so nobody could be asked for its log. A leaver is now recruited only when nobody else can be.
- **Two leavers waited for ever in a cluster at 87%.** The filler that lacked memory should have moved another copy away, but its two waiting fills
  used up the copies that a shard may take part in. That step is now exempt from the limit.
- The simulator had two mistakes of its own. It ended a server's recorded outage while that server was still saving (7 runs failed that way), and it
  counted a leaver's memory as room for a repair (19 runs). Two runs of each kind were traced.

With each rule switched off, this many of 100 seeds of `swarm-sigterm` failed: a donor exits early, 49; the probe ignores repairs, 13; a server that
is down exits, 3; a server without a disk exits when it has nowhere to go, 1. Each also has a story.

The slow roll now ends with no tablet unavailable, also when the old process is killed after 30 s.

## A disk that fails at the last moment

A server that saved and exited used to give up after three failed writes, and exit with copies that were needed. The suspicion came from a run of
`swarm-sigterm-memory` in which a tablet never came back, but that guess was wrong: the leaver had saved everything, and the simulator had not started it again.
The same seed passes once it does. The hole was real all the same, and a story now loses a tablet through it.

| option | why not |
|---|---|
| Wait for one more write to reach the disk before sealing | It narrows the window, and does not close it. |
| Go back to serving when the save fails | A write that hangs may still arrive. The disk would then claim to be exact while the server acknowledged more, and its next incarnation would be trusted with a short log. |
| Stay, and answer seals and pulls | The coordinator would need a new kind of server, which is live but may not be a member. It helps only when the disk stays dead and both other members are lost too. It was [added later](bugs/bug-a-leaver-with-a-failed-disk-gave-nothing.md), without that new kind. |
| **Stay silent, keep trying to save, and exit when that succeeds or no tablet names the server** | This was chosen, and only this was built. The usual failure is a full disk, which an operator can mend while the data is still in memory. |
