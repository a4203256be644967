# A hub beside a broken link

**Problem.** On three machines, a broken link between two of them put every tablet on two, and the crash of those [lost over half of 2,000 new writes](bugs/bug-a-broken-link-put-new-writes-on-two-machines.md).
We had taken the choice to be between that and refusing all writes, because all members must reach each other.

They need not. Entries go from the owner to each backup, and the owner's reads need promises only to the owner. The link between two backups carries the promises for *their* reads, and pulls, for which there are other donors.

| option | new writes | old keys | |
|---|---|---|---|
| Refuse writes | none | three machines | One broken link is an outage for as long as it lasts. Not built. |
| Replace one end, and add a log member that only the owner reaches | three machines | two | It copies a third of the data to make it less safe. Built, for a second fault. |
| **Keep the members, and let the one that reaches both own the tablet** | three | three | Chosen. It copies nothing, and needs no new message or field of the map. |
| The same wherever one link is broken | | | With a fourth machine a replacement restores reads at backups, and health. Not built. |

That member is the *hub*. `ChooseMembers` takes it only if the usual choice would be on fewer machines, or there is none, as among three servers.
A backup that lacks the other's promise, while the owner answers it, sends reads to the owner. A backup of 0.2.0 holds them, and then answers `TRYAGAIN`.

After a second fault [a recruit is seated around the hub](bugs/bug-a-recruit-is-never-seated-around-a-hub.md). If none has room, one must reach all the survivors, so the members share a machine. `KeepWritesOnThreeMachines` then seats a log member that one of them reaches, and makes that one the owner.
It asks that no link at all be broken between those two machines. Otherwise a machine that is cut off wholly would be tried through each member in turn.

**What was wrong.** A server that got SIGTERM beside the broken link kept its copies for good: every server that could take them was accused by a peer, and so passed over. A broken link now explains an accusation there too.

**Measured** with six servers on three machines with delay, through the proxy: the cut stopped writes for 0.43 s, and no request failed. The cluster was healthy 0.4 s after the link was mended. Both are single runs.

**The cost.** While the link is broken, one machine owns every tablet and answers every read. Those tablets are not at rest, so the balancer and drains wait, moves are refused, and a limping member or a filler that lacks memory keeps its seat.
The backups' disks are dated by their promises, so their times stand still; the owner's does not. None of that was measured.

**What is left.** A machine that reaches neither of the others counts as lost, and writes then go on, on two. After a crash beside the broken link, the older keys are on two machines if the third has no room.

The tests are in `src/coordinator/tests/hub_test.cc`, with `Machines/BrokenLinks` and the story `a-write-beside-a-broken-link-outlives-any-two-machines` and the two after it.
