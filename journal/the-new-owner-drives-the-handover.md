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
