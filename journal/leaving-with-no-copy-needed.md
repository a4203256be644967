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
[the guide](#under-systemd-and-kubernetes) asks for `publishNotReadyAddresses`. `/servingz` has the old meaning.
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

## The rules in 0.4.0

### SIGTERM

`systemctl stop` and Kubernetes send it.

**A server** goes on serving while the coordinator gives each of its tablets to a backup and recruits a new third member, as in a
move. It exits when the new members have complete copies, which takes as long as a repair of that server would. Like a repair, it may fill the others beyond 90% if only then all copies fit.

While any client is still connected it stays to redirect it,
for up to 5 s after its last handover. A move that it is a donor
to loses its `--max-rate`. Restarted, it joins as a server with no tablets, and the balancer gives it some.

**It never gives up a copy that a tablet still needs**, however long that takes. Its log's lines `leaving: …` and `gimbal status` say what it is waiting for.

| when | with a working `--data-dir` | without one |
|---|---|---|
| the others are still copying, or have no room for its copies | it stays | it stays |
| fewer than three other servers are up, counting those being drained | it saves its copies and exits | it stays |
| [no server on a third machine](keeping-the-third-machine.md#stopping-a-machine-of-three) can take its copies | it saves its copies and exits | it stays |
| no coordinator answers for 2 s, or for 15 s once one has answered | it saves its copies and exits | it stays |
| it gets a second SIGTERM or SIGINT | it saves its copies and exits | it exits, and its copies are gone |

If the disk fails while the server is saving to it, the server stays and keeps trying. It serves no clients then, and is replaced as if it had crashed; but other servers can still copy its tablets from it.
It exits when the disk has saved everything, or when other servers have complete copies of its tablets. One that has never had a map waits for its disk alone.
Clients see an exit without a handover as a crash. A cluster of three stops serving while one server is away, so run at least four.
A server that is killed while it waits counts as one of the two failures that are survived.

**An active coordinator** records in etcd that it resigns, and a standby takes over at its next look, within 50 ms, in place of
waiting 500 ms for it to be missed. Serving does not depend on this.

### Stopping every server

Run `gimbal shutdown`. Signalling every server also works if they have disks. Without disks, stopping them all
destroys the data, so it takes `gimbal shutdown --force` or a second signal to each. The shutdown does not count as a server's first signal.

- A server whose disk fails meanwhile stays, as after SIGTERM, and the command fails and names it. Mend the disk and run the command again; `--force` makes such a server exit unsaved.
- The command also fails if a server crashed or was started while it ran.
- Unless it is forced, it stops nothing while some slots are only on servers that are out of reach.

### Under systemd and Kubernetes

A server asks systemd for as long as its handover takes. `systemctl restart` returns when the new process has its copies, so wait for `/readyz` before the next server.

A StatefulSet's rolling update is safe with these settings:

| setting | why |
|---|---|
| `readinessProbe` on `/readyz` | The update waits for it, and it waits for the repair. |
| `livenessProbe` on `/healthz` | It fails only if the process is stuck. `/readyz` here would kill servers during a repair. |
| `publishNotReadyAddresses: true` on the Service | A server that is not ready yet may own tablets, so peers and clients must be able to resolve its name. |
| `podManagementPolicy: Parallel` | After a full stop, no server is ready until the others are back too. Updates still go one at a time. |
| `terminationGracePeriodSeconds` longer than a repair | The default of 30 s loses nothing, but some tablets then have two copies until the repair ends. |
| a `PodDisruptionBudget` with `maxUnavailable: 1` | Draining nodes then waits for the probe too. |

A server that has been ready stays ready through later repairs, so a crash never empties a Service. Only where several servers have one `--host` can copies come to
[share a machine](keeping-the-third-machine.md#machines); no server is then ready until they are apart, and the Service keeps them all by `publishNotReadyAddresses`. A load balancer that gives
clients their first address should check `/servingz`, which does not wait for repairs.

On exactly three machines, a stopped server's copies go to its neighbours. If all the data only just fits on those, [writes get `OOM`](bugs/bug-parting-fills-a-machines-last-server.md) until some seconds after it is back.
If it does not fit, the server [exits with its copies](keeping-the-third-machine.md#stopping-a-machine-of-three), and those tablets are on two machines until it is back. Their new writes also go to a neighbour, for ten minutes or until that is 95% full. Then they [refuse writes](keeping-the-third-machine.md#machines) until the server is back.
