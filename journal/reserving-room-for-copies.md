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

[The protocol](../docs/protocol.md#memory-for-a-copy) has the limits. The servers and the coordinator take them from one header, so the coordinator sends a copy only where, by its estimate of the size, it will be accepted.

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
