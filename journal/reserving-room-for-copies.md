# Reserving room for copies

**The problem.** A nearly full cluster got stuck in four ways. The first three were reproduced on servers of 256 MiB.

| what happened | why |
|---|---|
| Clients filled the target of a move. It then answered `TRYAGAIN` for stored keys, beside two complete backups. | Nothing kept writes out of the memory that the move needed, and a pulled record that did not fit was thrown away. |
| Five servers held 175 MiB each, and two crashed. The survivors went to 254 MiB, and refused every write. 16 tablets were left between 49% and 85% copied. | Every fill pulled until the server was full, so they shared the room and none finished. |
| Four servers held 235 MiB each, and one was paused for 3 s. A minute later 11 copies were missing, and 1,000 of 1,000 writes were refused. | The others filled up with partial copies, and so dropped their horizons. The server that returned then had to copy whole slots beside its old ones, which stayed until the tablet settled. |
| A repair crawled on a full server while another had room. | The coordinator guessed "out of memory" from a lack of progress, and each finished slot restarted its timer. |

They have one cause. Nobody knew how much memory a fill still needed, so nobody could set it aside, or say that it was not there.

**Options.** Only the last was built.

- *Refuse writes beyond what two crashes could repair.* Five servers could then use only 54% of their memory, and a third crash or an uneven layout would still need an answer. The figure is shown instead, with an alert.
- *Stop all fills at 90%.* Then a cluster that clients have filled could never replace a server, which a fault test demands.
- *Let the coordinator grant memory.* Its sizes are a second old, and it would have to give orders outside the map.
- *Let the filler ask a holder for the size, and reserve it in its own pool.* The size is exact and follows deletions, and nothing depends on a coordinator.

[The last section](#memory-for-a-copy) has the limits. The servers and the coordinator take them from one header, so the coordinator sends a copy only where, by its estimate of the size, it will be accepted.

**Choices within it.**

- *Garbage is not data.* A server with room tolerates an eighth of dead records. Counted as used, they would refuse a copy that fits once the cleaner has run. Reserved memory comes off the room for writes, so the cleaner sees the pressure without a rule of its own.
- *An old copy goes as soon as the new copy of its slot is complete.* A returning server then needs room for a few slots twice, not for all. Freeing the old one first would need no room at all, but would leave old writes on two servers.
- *Finishing outranks room to serve.* If all of a server's copies fit only by taking its last tenth, it takes them. A rule that looked at how full the other members were was considered and dropped: each server's repair would have raised the limit for the next, and a small server among large ones could never have got back what it held.
- *A copy is split to fit.* With few tablets to a server, no survivor may have room for a whole one although the cluster has plenty.
- *Other copies make room.* If the only room is on servers that have the tablet already, the balancer moves something else off the filler, even when it is switched off.

**What went wrong.**

- A full server of 4 MiB came back with its old copies, and never finished, though the data had shrunk to 90% of its budget. Seven half-copied slots held 42 KB beside their old copies, 1 KB was free, and the parts that did not fit stayed at the head of the queue. A slot is now begun only if all that are begun can end; the others are put off, so that small slots go first and free their memory.
- A copy that left to make room took its ownership along. The swarm found a newcomer that was cut off from the old owner, so the tablet served nothing while that owner's lease, of which 379 ms were left, ran out. A backup now takes over, as when a server leaves.
- The first version still filled the three survivors, and 100 of 100 writes were refused. "All my fills fit" was tested as each size came in, when it was true of those known so far. That rule was then applied only to a fill that was a second old.
- A story found a move that lost its room in spite of its reservation: writes had gone about 130 KB past their limit on a server of 8 MiB. A backup that got an `Append` out of order took its smaller claim at once, and so gave up the memory for entries that were still on their way. It now takes no claim from beyond a gap.
- The swarm found a server over its budget with no fault at all. A new owner took its backups' room to be unlimited until their first `Ack`, and that is just when it orders the writes that were held through the handover. It now starts from their last `Pong`.
- The swarm passed 1,000 seeds while every server came back in the end. Once some stayed away, 10 of 6,000 failed. In five the cluster never healed though its data fitted in 90% of its memory: most of the room was on the waiting tablet's own members. That led to making room. In the other five a server refused writes while repairs waited; one was at 98% beside three at under 70%. So a filler now waits 5 s before it gives up its room to serve, the coordinator acts after 1 s, and it fills no server much beyond the cluster's level.
- Splitting off one part each second changed a tablet's members so often that the swarm called it flapping (2 of 3,000 seeds). All the parts are now placed in one round.
- The coordinator at first overlooked the fills that waited at a server, as the server itself does. A part that it had underestimated then waited there too, was overlooked in turn, and another followed each second. Now they count, except against a copy that the server nearly has.
- Fills that waited counted against the balancer's limits on copies at once, and so blocked the step that would have made room for them.
- A fill could pull before it had heard the size, on any server under 90%. The swarm found a server at 99% with much of a copy that was never reserved (1 of 5,000 seeds). It now may only on a server under half full.

**Afterwards**, in the same three runs: all 2,818 keys of the moving tablet were read; none of 100 writes was refused after the two crashes; and the paused server's cluster was healthy at the first look, a second after its return, with 235 MiB on each server.

**Limits.** A deletion leaves a tombstone in an incomplete copy, which is stored whatever the room. A request at a member without room can gather at most 4 MiB of pulled records, or a 64th of the shard's share of the memory if that is more; a larger one gets `TRYAGAIN` until the coordinator has made a complete member the owner. `SCAN` waits for that too. While no member has a complete copy, the size comes from a donor, and so does not fall when keys are deleted.

## The rules in 0.4.0

### Memory for a copy

A filler asks a holder of a complete copy how large the tablet is, and **reserves** what it lacks of that. Writes cannot take reserved memory, so a
fill that has its reservation can finish however full clients make the server. An old copy that the new one will replace counts as held. The reservation is granted if the server would then be at most:

| of its budget | when |
|---|---|
| 90% | always; the rest is room to serve |
| 95% | the tablet is down to one complete copy |
| 127/128 | this copy is seven eighths there; or a move has left fewer than two complete members; or all the copies that the server is filling fit, and this one has waited 5 s for the coordinator to do better, or [parts copies that share a machine](keeping-the-third-machine.md#machines), or makes room for a repair. A server that is 97% full need not fit all its copies, for one that is the last that its tablet lacks and that releases a donor |

The map says when the servers are too small for three copies of everything. A server then makes its third copies only if they all fit within 90%, and otherwise gives up their reservations.
So a repair that cannot be finished leaves the room to writes, and one that can be finished is, even if the cluster is then full. A fill that is refused pulls no bulk data, and says so in its reports;
[the coordinator](one-failure-detector.md#when-a-server-fails) looks for another server. The member still takes part in the log, so every new write is on three servers. It also still answers for
every stored key: records that it has no room for are pulled for the requests that need them, and then forgotten.

While no member is complete the size is a donor's, so later writes **must** not count towards it. Until that size comes, such a move reserves by the map's estimate. Waves that have not begun keep writes out of their room by the same estimate, which the coordinator keeps up to date, but a repair may take it.

On a server that is over half full, a fill waits up to 2 s to hear its size, and then goes on without a reservation. That wait is not reported as a lack of memory.

A filler's tombstones are freed only when their slot is complete, so a reservation that has been granted does not shrink for them. Once they take more than a copy still lacks, finishing it frees memory.
Such a copy goes on even on a full server, a slot at a time, and may overdraw by a 32nd of the shard's share of the memory. While only a donor can tell the size, the tombstones must also stand for half of that.

Tombstones have [one bound](a-bound-on-tombstones.md), whatever their copy waits for:

- A stand-in begins its copy once they outweigh what it lacks, or take a quarter of the server's room while the copy still fits. If it does not, the stand-in reports that it lacks memory. A move whose target they are filling goes as fast as a repair. Writes that find no room wait for such a fill, if it lacks at most 256 MiB.
- A filler that has no room, and no disk, raises its `since` and erases them. The complete members and those whose witnesses saw them die **must** make three, with no other absentee. It **must** drop whatever it had asked of a donor, or had been shown, before then.
- Otherwise they may take the server 32 MiB or a 32nd past its budget. In the tablets that it is filling, owners then admit only deletions that add nothing to it. Others wait for the first second, and while such a fill gets on. Then they are refused, which is the open bug [M10](../docs/known-issues.md).

A slot's old copy is freed only when its new copy is complete. So a filler begins such a slot only if it has the room to finish that one and all that it has begun, and puts the others off.
The new copy may be smaller than the old, so it asks the donor for the size of such a slot. It also asks every other donor for the slot, since one may have just the changes. If none has fitted for half a second, it tries one anyway, unless that is known not to fit.
An old copy that was never finished keeps the writes after its `since`. What it had pulled is erased as the new copy grows, if the server is over half full and some member is complete.

### A copy that lacks memory

- It goes to a server that would accept it, a former member for preference; or it is split, and the parts go where they fit. Tablets with the fewest copies choose first.
- A copy that will be granted its room, on a server no fuller than the repairs make necessary, goes only where it need not wait for that again, unless it has stalled for 7 s.
- After 16 epochs without settling it goes back to no donor that it would fill to the limit.
- If there is no such server, a complete member becomes the owner. After 7 s a tablet with several donors is split in place, so that its complete parts release them.

### Memory for repairs

`gimbal status`, the dashboard and `gimbal_repairable_crashes` say how many more crashes the cluster has the memory to repair. It is the number of
servers, largest first, that could be lost with three copies of all the data still fitting within 90% of the others' budgets. Garbage that the cleaner
could win back does not count as data, and draining servers do not count as memory. **Keep it at 2 or more.** With
N equal servers that means using at most 0.9 × (N − 2) / N of each: 54% with five, 72% with ten, 87% with sixty.
On exactly three machines, also let each hold all the data without one of its servers: 45% with two on each. Otherwise a crash [stops some writes](keeping-the-third-machine.md#machines).

The cluster does not refuse writes to protect that figure. If more servers crash than it can repair, the survivors [keep room to serve](#memory-for-a-copy),
and tablets stay at two complete copies until there is memory.
