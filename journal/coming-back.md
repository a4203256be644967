# A member that comes back

**The problem.** A server that is paused for 300 ms is replaced in all its tablets, and the replacements copy everything it
held: tens of gigabytes, to make up for some kilobytes of missed writes. Its own copy was useless, because complete copies
keep no tombstones, so nobody could tell it what had been deleted.

**Options.** Only the last was built.

- *Wait longer before replacing it.* Writes need all three members, so that is an outage.
- *Keep the log for it.* Grows with every write, and would be a second way to move data.
- *Compare digests or lists of keys.* Costs in proportion to the data, on both sides.
- *Keep tombstones, and filter the ordinary sweep by version.* Grows only with deletions. It is the chain of donors that
  moves already use, with the member's old copy as the last link.

**Choices within it.**

- Tombstones are kept after *every* install, until the tablet settles. Then the absent member frees its copy anyway, so there is
  no timer, and a shard need not know why the members changed.
- Survivors start keeping them about 300 ms after the member fell silent, which looks too late. It is not: nothing commits without that
  member, so it holds everything up to their horizon, if only as pending entries.
- The small new copy is merged into the large old one, not the other way round, so no memory is doubled. It goes to the disk as one
  entry. Beyond 2 MB in one slot that would stall the shard, and the slot is pulled whole.
- Each segment notes its newest version, so a donor passes over old ones unread.
- A member is recalled once for each repair: if it leaves again it was filling, and so is no absentee.

**Measured** by `tests/faults/test_catch_up.py`, on a busy machine. A server holding 40 MB missed 50 deletions and 50 writes. From
its return until the cluster was healthy its network interface received between 54,672 and 266,075 bytes in twelve runs, half
after a pause and half after a cut, heartbeats and maps included.

**What went wrong.** That test throttles the replacement to 5 Mbit/s, and at first no write committed for seconds. We blamed the
bulk pulls, and counted their overrun in the window; it changed nothing, and was taken out. `ss` showed the queue on the
*replication* connection. The owner repeated its Install, pending entries and all, every 40 ms until it was acknowledged, which was faster
than the link. Now it repeats it only once a later ping has been answered. Seals are still repeated by the clock, and their
answers can be as large.

The test still failed now and then: in 4 of 8 instrumented runs the first write timed out, and in three we saw 0.6 MB on that connection by
then. The Install was that large because the backups had not yet heard that the last burst of writes had committed. A backup
with over 32 KB pending now asks for the commit point at once.

**Limits.** A process that comes back after the repair has settled has freed its copy, and is copied whole if the balancer gives it tablets again.
One that is started on its disk [need not be](a-successor-is-waited-for.md).

## The rules in 0.4.0

### Fetching only the changes

A member that a fault removed keeps its copy as a donor, and [may get its seat back](stand-ins.md#when-a-server-comes-back). Its replacement **must** not stay a stand-in once any holder is down.
The member that is back starts an empty copy, and then:

- From an install until the tablet settles, and [always with a disk](../docs/operations.md#disks), a complete copy keeps its tombstones. Its **horizon** is the commit point from which
  it has them all. It gives them up if they outgrow a quarter of the slot or memory is full, and then **must** drop the horizon. An incomplete copy keeps them all, so its horizon is its `since`.
- The filler says how far its old copy reaches. A donor whose horizon is no further sends only what is newer than both.
  If the horizon goes in mid-sweep, the sweep **must** begin again.
- The filler takes its old copy to the horizon, with the pending entries that it had acknowledged, and merges the new copy into it.
  Any complete copy that is not void will do, one from a disk too. Unfinished copies that interrupted fills have left above it do not matter. The merge takes one turn, so it is done for at most 2 MiB of changes. Beyond that it
  moves the old records into the new copy, in slices. With a disk it does so only once two other members have saved theirs. Until then one with no room for a second copy merges up to 16 MiB in one turn, or 64 MiB into a copy from the disk.

Where any of this fails, the slot is copied whole, as for any new member.

### Thinning

If the changes leave writes under a twelfth of the budget, the filler erases the old records that they replace, and then the pulled tombstones too. It does so only while a member is complete (two in a recovery), or a move rests on its donors. With a disk, two members **must** have saved their copies.
The changes go on while writes have a sixteenth of the budget left, or the two copies together have not grown. Those of over an eighth of the budget also stop there while they wait for a second disk, except in a recovery or such a move.

- The thinned copy stays a donor, since whoever pulls from it has the later writes. Such a pull **must** not end before the puller's log has reached the last of those.
- The size that it tells is its own plus that of the records which replaced the erased ones. If it was loaded from disk already thinned, all later records count.
- It is no state to go back to. A cut before that write **must** leave it out, and makes it void; its keys are then salvaged.
- A sweep whose tombstones were erased **must** not lower the filler's `since`. It ends by moving the old records into the new copy.
