# Keeping the third machine

## The problem

Independent model testers lost data in four ways, with default settings, on three machines of two servers each.

| what was done | what two machines' crash then lost |
|---|---|
| SIGTERM to both servers of one machine | 20,000 of 20,000 keys |
| SIGTERM to one server within 10 s of a broken link | 9,997 of 20,000 |
| SIGUSR2 to a machine's last server | the writes since |
| a restart behind a firewall that keeps the coordinator out | the older keys |

Each planner had its own idea of when copies may share a machine. The one for leavers had none: it took the best server, and a server on a third machine was only preferred.

## The rule

While servers on three machines run, no step takes a tablet's data or its new writes off the third.

Every step leaves the holders that it drops as donors. So the rule can be read off one tablet, with no need to compare it with its past: its members may not share a machine while a fit donor is on a machine that has none.
Such a donor is *stranded*. That one test serves in three places:

- `CheckSuccessor` lets no new epoch have one, and no tablet that has one settle.
- `Operations::Write` gives it a sharer's seat back, whichever planner dropped it.
- `Diagnose` finds those that arise with no step: a link is mended, or a server is back.

## Options

| option | why not |
|---|---|
| Compare the machines of the old and the new members | It misses a leaver whose heir crashes: the repair's step is from two live machines to two, and the leaver then frees the third's only copy. |
| Guard only the settling | New writes would leave the third machine at once, and nothing would give the seat back. |
| Abort on a proposal that breaks the rule | A move's last step is planned long before it is taken, and a donor may have come back since. An abort there would take every coordinator in turn. |
| Refuse writes while the third machine is away | A reboot would stop the cluster's writes for minutes, where a crash stops them for under a second. |
| Let the server work out that it has no heir | It cannot see that its neighbour lacks the room, or is cut off. |

So the coordinator tells it, by `has_no_heir`, after the search has failed for a second. A server of 0.3.0 cannot read that, but it saves and exits when no coordinator has answered it for 15 s, so the coordinator stops answering.

A donor that never had the older data must not get a seat back, or a copy that lacks memory would return for ever to the server that has none. The draft lists those. The list is not recorded, since one more try after a takeover does no harm.

In placement, a link that *was* broken now counts for less than a machine. One that *is* broken still counts for more in a repair, since each such server that is tried prolongs the outage.

## Numbers

`swarm-of-stopped-machines` fails 52 of its first 100 seeds on aa31933d: in 32 the tablets did not come back, and in 20 writes were only taken on two machines. With the rule it fails none of them.

Two of the first 500 seeds then found an older fault. A server that has stopped serving goes on reporting while it saves, so its links look broken. Two such members of a tablet do not complain of each other,
and so the repair kept those two and dropped the one that ran. A report now says that its server has stopped, and such a server is not recruited, nor kept once a member that runs has missed it.

Replacing it at once failed 5 of 300 seeds. When the other two machines had crashed a moment before, the new epoch had only dead members,
and nobody was left to say that it had never started. So the tablet stayed unavailable, though the stopped server's disk had all of it.
So no member is replaced in such a tablet until one that should be running has been heard since the stop.

The same swarm on servers that are 40 to 70% full failed 11 of its first 300 seeds, for three reasons:

- A neighbour without the room took a leaver's seat, ran out of memory, gave it back, and took it again. An heir may now be overfilled only if everything fits on three machines without the leaver.
- With nowhere to pass the copy, it kept the seat for ever. The leaver now gets it back.
- Beside a broken link, a neighbour without the room took the seat of one end, and passed the copy on to a second machine. That lost keys. The tablet now goes on around a hub.

## What is left

- A server that exits without an heir is a crash to its clients, and one of the two that are survived. The other two machines' crash then loses the writes since its exit. The older keys are on its disk, for `gimbal accept-loss`.
- Its tablets are repaired onto the other two machines, as after a crash. SIGUSR2 and `gimbal maintenance` spare that copy.
- A server that comes back frees the copies that it loaded once their tablets have settled elsewhere, which may be on two machines. Its absence still counts as a crash then. Keeping them would take the room that its new copies need.

## A cut beside a stop

Three seeds among about 1,500 that CI does not run lost keys with only two machines' crash. Each had a stop and a broken link together.

| seed | what the repair did |
|---|---|
| `swarm-of-stopped-machines` 2519 | With the third machine gone, it put a tablet on three servers at one end of the cut. |
| `swarm-of-stopped-full-machines` 2038 | The hub stopped. It dropped one end, where the hub's neighbour could have taken over. |
| `swarm-of-stopped-full-machines` 3089 | A filler ran out of memory, and its seat went to a second machine, since a donor was leaving. |

The rule missed all three because a donor is stranded only if it reaches the members. `MustAwaitAHub` covers the donor that does not: while a server on a third machine is expected back, no choice may leave out an end of the cut.

| option | why not |
|---|---|
| Go on at one end, and refuse writes | Deletions still run, and the crash of that end leaves an epoch with no member, so an operator must accept a loss. |
| Go on at one end, and keep the other as a donor | The same, and the writes since are lost. |
| Wait after a real crash too | A crash and a machine that is cut off are two losses, after which tablets must serve within 2 s. |

The cost is an outage for as long as both last, ten minutes at most. With two servers on a machine those tablets could not serve before either.
Guarding only the first choice was not enough: the search for a hub then seated three servers of one machine, which all reach each other.

## A hub and a full recruit took turns

Beside a broken link a tablet left its hub for a recruit that would accept the copy by giving up its room to serve. Such a recruit grants the memory only after a wait,
so after a second the seat went back to the donor; the tablet settled, forgot the recruit's failure, and left its hub again. Seed 573 of `swarm-sigterm-memory` showed it
at 8f3a4333. Remembering the failed recruit had mended only the turns before the tablet settles. A tablet now leaves a hub only for a recruit that keeps its room to serve.

## A leaver and a full heir took turns

Seed 213 of `swarm-of-stopped-full-machines` never settled. By the coordinator's figures a leaver's last tablet fitted on the other server of its machine, but that ran out of memory, and the seat went back and forth once a second.
After five such returns the search for an heir now rests for 10 s after each, with the leaver in its seat. Five, because another tablet of that run found room at its third try. The figures are still wrong, and why was not traced.

## The rules in 0.4.0

### Machines

Servers with the same `--host` are on one machine. **Wherever the cluster knows of three machines, three copies means three machines.** It knows of a machine while it lists a server
there that no operator is draining. A server that is down stays listed for an hour, or for ten seconds if it was drained with `--force`.

- **While servers on three machines run, no step takes a tablet's data or its new writes off the third**, nor off the second while the third is down. `decide/machine_rule` has the rule, and every change of a tablet is checked against it.
  A donor on a machine that has no member gets a seat back, and until then the tablet does not settle. A server that is told to stop and has no heir on a third machine [stays a member](#stopping-a-machine-of-three).
- So only a failure, `gimbal maintenance` or `gimbal drain --force` makes copies share a machine, and only if no server on another can take the copy: a third copy beside the second is better than none.
- A broken link between two machines takes no tablet off either, if no other machine can have its copy. The member that reaches both others, the *hub*, becomes the owner, and the backups send it their reads.
  A member that is lost meanwhile is replaced by a server with room that keeps the three machines, and that server may be the hub.
  Until the link is mended the status says `repairing`, the tablet cannot be moved, and drains wait. See [the journal](a-hub-beside-a-broken-link.md).
- A tablet whose copies share a machine takes writes on two only while every other is down, drained, or cut off from both. `gimbal status` then says `cut off from`, and counts the tablets in an alarm.
- Otherwise it gets a *log member* on a third machine: a fourth member that takes every new write and copies nothing, which the status lists as a stand-in.
  If the other two machines are lost, its keys can still be read, and `gimbal accept-loss` puts them in the salvage file. The tablet's older keys are lost.
  If all its copies are on one machine, the same map also replaces a backup by a server on a second. If none has room, it refuses writes.
- If no server there has room for the whole tablet below 90% of its budget, the tablet instead answers `OOM` to all writes but deletions.
  While a server of that machine that exited after SIGTERM is expected back, for up to ten minutes, it keeps its log member, so that a rolling restart fails no write. That is [missed](../docs/known-issues.md) once the log member is 95% full: the tablet then refuses writes (M6).
- A move that would leave a tablet on fewer machines is refused, and so is a drain without `--force`. The balancer takes no such step.
  While copies are being parted, so is a move that would drop an unfinished copy from the third machine.
- A member that only the coordinator cannot hear, or a move's target that lacks memory, is not replaced by a server on a machine that has a copy already. The tablet serves, and waits.
- Copies that share a machine are parted as soon as a third has room, in pieces if need be. That changes only a backup, so it does not wait for a scan, and it goes on with the balancer off. It lifts the cap or the pause of a move that has the tablet.
- Parting counts as a repair. If all the copies can be parted, it takes the third machine's room to serve, up to 98.8% of a budget, and writes may then get `OOM`. If they cannot, it stops at 90%.
  Full machines swap copies in pieces. If only the machines that have a tablet have room, those that lack it first pass them copies of other tablets.
- Until then `gimbal status` does not say `healthy`, `gimbal_tablets_sharing_a_machine` is above 0, and no server's `/readyz` answers 200. Parting never waits for readiness.
- A server that is 97% full passes some of its copies to a server on its machine that is at least two points emptier. It gives up those that it owns, or that an operator has just moved, only if no other can go. That too goes on with the balancer off, on three machines or more.

### Stopping a machine of three

No signal takes a tablet off a third machine. A server's copies go to its neighbours, or to a fourth machine. If there is none, as when one of three machines reboots, or none has the room, the server stays a member and frees nothing. It only passes its ownership on.

- **With a disk** it saves its copies and exits, a second later. Clients see a crash, and **its absence is one of the two crashes** until `gimbal status` is healthy again.
- **Without one** it stays until a server there or on a new machine can take its copies, or until a second signal. Its log and `gimbal status` say so.

If the link between the other two machines breaks meanwhile, their tablets stop serving rather than go on at one end, where one crash would lose them. They serve again when the link is mended, the machine is back or one end crashes, and at the latest ten minutes after the stop.

To stop a whole machine without a failed request, run `gimbal maintenance` first. That counts as a crash too.
