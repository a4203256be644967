# The new owner drives the handover

**Problem.** The first design had the coordinator seal, choose the log and install it. That puts the coordinator's round trips
in the pause, sends pending entries through it, and needs three more rules: a proposal whose coordinator is replaced must be
overtaken, servers must fence deposed coordinators, and a fallback to an earlier epoch must be recorded in etcd.

**Options**, compared on paper; only the second was built (commit 0ee6114).

1. The coordinator drives: seal, answer, install, acknowledge, start. Two and a half round trips, and work that grows with
   the number of tablets that a crash touches.
2. The coordinator writes the proposal, and the owner named in it drives. Writes can be ordered after one round trip, and
   commit after two.

**Chosen: 2.** "One log is chosen once" holds by construction, because one incarnation chooses, and a restarted owner is
somebody else. The coordinator only ever publishes what etcd has committed, so a deposed one can be late but never wrong, and
shards need no fencing of coordinators. A failover of the coordinator does not disturb a handover.

**The fallback needs no record.** Suppose epoch 8 skips epoch 7, having found a member of 7 that was never installed. If 8 ever
serves, all its members are installed, and no successor looks past it. If it never serves, its choice harmed nobody. The record
would only help liveness when that witness and both other members of 7 die before any later epoch starts.

**A trap found while writing it.** A donor that has freed its copy looks exactly like a member that was never installed. A delayed
seal from an overtaken proposal could get that answer. So a shard that knows of a later epoch does not answer at all.

**Nothing lasting belongs to a tablet.** A seal hands each slot its share of the pending entries, and an install gathers slots.
We first sketched splits as a log entry, so that the part that stays would not pause. It needed messages in flight to be
delivered to both halves. Now both halves pause for the same two round trips, and neither a split nor a merge has code of its own.

## The rules in 0.4.0

### Changing the members

1. **Propose.** The coordinator writes the next epoch to the map: its members, its lineage, and its *history*, the epochs
   back to the last one known to have started. The old epoch goes on serving. The rest is done by the new owner.
2. **Reach.** It pings the new members and the old, and waits for all of the new, and one of the old, to answer.
3. **Seal.** It seals the members in the history. A sealed member **must** take no entry and no install, and give no promise,
   for an earlier epoch. It answers with its commit point, its pending entries and its open promises.
   If a member that is out of reach holds a recent promise, a sealed one is asked to pass the seal on, and the answer back. It **must** not answer in that one's name.
4. **Choose.** Newest first, it **must** have an answer from each epoch in the history until it finds a log. A member installed in
   that epoch or later has one. A member never installed proves that the epoch never served, and never will.
5. **Install.** The chosen log goes to every new member, and **must** replace its pending entries. The inherited entries **must**
   not be applied before they commit, because a successor may fall back to a shorter log.
6. **Start.** When every member has acknowledged, the inherited entries commit together. If an old member could not be
   sealed, this **must** wait until two of its promises are overdue, or one has run out if only one member was sealed, and what is left of that wait **must** pass to any later epoch. An heir that is sealed stands for its ancestor, so if all the members are, nothing is waited for.
   It counts from the seals. Only a holder that the map says has **died** is not waited for, and that **must** rest on its witness: a process beside it that has seen all its shards' threads end. Reads of other keys go on meanwhile.

A seal and its answer say which entries their sender has, and the answer and the install leave those out. The receiver puts them back, and **must** check them against a digest; if that fails it is sent the whole log.

A shard **must** have a map before it takes an install, since its copies order their keys by a secret that comes with the map.

Requests are held through the pause, about two round trips, not refused. A proposal that cannot finish is overtaken by
the next, after 3 s, or up to 60 s while its logs are still on their way. A seal dissolves the tablet into slots and an install gathers them, so splits and merges are no special case.

### One failover, file by file

S, the owner of some tablets, loses its machine. If only its process dies, its `node/server/witness` tells the coordinator, which skips steps 1 and 2 and the wait of 4.

1. Its peers' pings go unanswered (`tablet/log/peers`), so its promises run out. B1 and B2 hold writes, and name S as silent in
   their reports. They go on reading: `shard/overdue_reads` settles S's last entries between the two.
2. `coordinator/watch/failure_detector` has those complaints, and no report from S. On its verdict, `coordinator/decide/roster` declares S down.
3. `coordinator/decide/repair` proposes the next epoch of each of its tablets: B1 as owner, B2, and a new member N from
   `coordinator/decide/placement`. It is recorded and published as in a move.
4. B1 runs the same `tablet/handover`. S cannot be sealed, so B1 first waits out the promises that S was given: if S is only cut
   off, it has stopped answering reads by then. The inherited entries commit, and the held requests go on.
5. If S may only be silent, or may be started again on its disk, N waits 3 s, in which `coordinator/decide/absentees` can give S its place back. Then
   N fills from B1 and B2 as T did above, and the epoch settles. If S returns later, it joins as a server with no tablets.
   `coordinator/decide/restarts` seats it where it has loaded copies, and `coordinator/balance` does the rest.
