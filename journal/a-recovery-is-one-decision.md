# A recovery is one decision

**Problem.** After more copies were lost than the promises cover, a recovery served first and decided later. Its owner, the *decider*, began an ordinary fill with permission to skip,
learnt what existed from its donors' refusals, chose slot by slot, and noted each choice on its own disk. A second fault then found writes that rested on a choice which nobody could read.
Suspects, torn names, young copies, turns and three guesses about vanished epochs all made up for that. It gave four of the README's eight rows of lost data and wrong answers, and by a
model-labelled count 47 of the journal's first 274 bugs. Each fix had added a rule, and the rows stayed: with real processes `gimbal accept-loss` tore 970 of 2,000 `MSET` pairs.
A judge that excuses no slot for being named failed 125 of 2,000 seeds of that design. And since backups had to start empty, three identical disks of 100 MB exchanged 218 and 234 MB.

**The invariant now:** a slot serves a prefix of its log, followed by the writes of later epochs. The coordinator chooses each cut with one function (`decide/cut`), and the map records it before
anything serves. [The rules](#after-a-loss) are below.

## Options

| | why |
|---|---|
| Go on mending the decider | It had not converged. No choice at a gap is right: keeping the later writes tears transactions, and dropping them loses a sound disk's writes. So both are kept: one is served, and the other goes to a file. |
| Spans in every report | Not built. Partial copies differ slot by slot, which could be megabytes ten times a second. A query is sent only while a tablet is unavailable, and serves the status and `--dry-run` too. |
| One change of the map, with no freeze | A tablet can have lost slots beside whole ones, which go on taking writes. `loss.cuts_from_the_first_survey` plants this, and loses an acknowledged write of a slot with three complete copies. |
| Stay frozen while the salvage file is written | Not built. It needs a lease on the operator's command, and stops the whole slots meanwhile. The command saves the fragments first, and shows a fingerprint of them, which is checked again once frozen. |
| Voids as spans that join chains | Not needed. The new epoch's log simply begins at the cut, so its copies begin there. |
| Drop the voids when the tablet settles | A copy now begins at its slot's last write, which an old disk can reach years later, with writes that were given up. So one void stays for each range. |
| Serve from a void copy when nothing else is left | It is a state that existed, but it forks the history, and every other old copy would then have to be placed on one branch. It goes to the salvage file instead. |
| Put a pending cut's entries into the install | The recovery would hang on one server until it starts. A flag in the void is enough: a copy reaches such a cut only if it has that entry. |

## Wrong guesses

- **That a write's version is a commit point.** A new copy begins at its slot's last write. An entry that an epoch inherits keeps its old version, but commits at the new epoch's start, and a paused
  member of the old epoch claimed to reach it with a whole log that lacked it. Three stories showed copies that differed. A slot's inherited entries are now stored and logged as one write, at the start of the epoch.
- **That a copy has nothing after its end.** A priority pull could store a record that the filler's log had not committed yet. That was harmless while no end was ever a cut.
- **That a slot which was never written may be complete at once.** It is sound, but a member that came back found its replacement nearly done, by the count of slots, and was not recalled. Such a slot is filled like any other.
- **That the last recovery's epoch on disk is enough for a map that etcd has lost.** It barred the older whole copies while the newer ones were still partial, in 5 of 3,000 seeds. Copies now keep their slot's voids.
- **That the cut's own version is what members must reach.** Disks stop at different commit points of a tablet, so every slot of two members had to be asked for, and was lost again if the best disk's server crashed first.
  The new owner now asks the donors for the last writes, and most slots are carried on as they are.

## For catching up in place

A member that rejoins still starts a second copy beside its old one, and folds the two. The survey and the cut already take any number of spans from one shard, and need only that no span has a write after
the furthest one's end. So one store with a list of spans would change `Copy` and the fill, and nothing in the map or the coordinator.

## What got worse

- After `gimbal accept-loss`, the writes that running members had above a gap are in a file until the operator restores them.
- A recovery takes two epochs and two surveys before it serves, and then waits out one promise.
- A tablet that has had a recovery keeps a void in the map for good, and each of its copies one on disk.
- Two backups that have no room for a slot twice, and whose disks are too old for just the changes, both keep their old copies and wait. Before, they took turns, which could free the only other copy.

## The rules in 0.4.0

### After a loss

**A slot only ever serves a state that existed:** a prefix of its log, followed by the writes of later epochs. So a **recovery** is one decision, which the map
records before anything serves. `gimbal recover` and `gimbal accept-loss` differ only in [what they refuse](../docs/operations.md#after-a-power-cut).

1. **Survey.** While a tablet is unavailable, the coordinator asks every shard for its **spans**: the `since`, `through` and pending entries of each copy, in memory or from a disk.
2. **Freeze.** The map gives the tablet an epoch that nobody carries out. Whoever has a copy seals it, and **must** not take it further. The cut **must** be chosen from a survey after that.
   If the order is refused, or its coordinator is replaced, the tablet **must** thaw, and goes on as it was.
3. **Choose.** A slot's **cut** is the furthest version that an unbroken chain of spans reaches from 0; the chain **must** not cross a gap. With no chain the slot is empty.
   Pending entries count too, so a write that got no answer may take effect. The shortest log of the newest epoch will do if all are whole and no later epoch can have served.
   Otherwise the cut **must** take the longest that an epoch which is on no disk may have inherited: any log since the last epoch that is known to have served. If those have forked, it keeps to that epoch's entries.
   Records above the cut are **fragments**, which **must** be saved to a salvage file first.
4. **Record.** One change of the map adds a **void** for each cut, and proposes a new epoch with no history, whose donors are those that have the chains. Whoever was not surveyed is given up.
5. **Repair.** The new epoch's log begins at the cut. It is a repair like any other: any member may own it, and moves, faults and shutdowns are handled as usual.
   A later epoch goes back to the cut only past epochs that never served. A copy at or below the cut is carried on, and pulls only what it lacks ([coming back](coming-back.md#fetching-only-the-changes)).

A void says that whatever a copy from before the new epoch has after the cut never happened.

- A copy that has gone past the cut is **void**: it **must** be no donor, and never be carried on. If the cut is a pending entry, a copy **must** not claim to reach it without that entry.
- An install **must** bring the voids, and a donor **must** not answer a filler that knows of a later recovery than it does.
- Voids **must** stay in the map, since a disk may come back at any time. Once the tablet has settled and every member's disk has the new epoch, they shrink to one that bars every earlier copy.
  Each copy also keeps its slot's voids on disk, and a map that is made anew from the disks **must** take them back.
- A recovery may have no other whole copies than those from the disks. So a member that has no room for a second copy **must** keep its own until two members have saved theirs. Until then it waits, or is replaced.

Servers that are given up may still run, and reach each other. So a shard **must** serve only under a **membership lease**: in the last 5 s it has learnt that its server was not declared down,
from the active coordinator, from a server that has heard that, or from half of the servers. Those that its map has as down count among the servers, unless all the rest agree. A standstill that the processor's counter shows is taken off the lease.

`gimbal accept-loss` **must** wait until every server that the coordinator hears has the map in which those members are down, and then for 5.25 s. That holds for members that are declared down during the order too.
So a minority has stopped by then, and a cluster that has only lost its coordinators never stops. For half of the servers or more, the operator's word stands in for their seals.

The coordinator keeps **notes** in etcd of each slot's last write, 2 to 5 s late; neighbouring slots of a tablet share one. A cut below its note is **behind**, and `gimbal recover` **must** refuse it.
Epochs without a write, and entries that some member is known to lack, do not count.

If a donor is lost before its part of a chain has been copied, those slots are unavailable again. The next recovery is the same steps, with the earlier voids in force.

### What `gimbal recover` refuses

1. Start etcd, the coordinators and **every** server. The slots answer `CLUSTERDOWN`.
2. `gimbal recover --dry-run` says as of when each slot would be whole, and changes nothing.
3. `gimbal recover` takes the newest state of each slot, and returns when there are three copies again. Writes from about the last second
   are gone, and so are their `ONCE` outcomes. Versions only rise, so an `IFVERSION` from before the cut cannot match by accident.

If a server fails during the recovery, run the command again. It refuses, and you must find better disks or [accept the loss](../docs/operations.md#accepting-a-loss), if:

- a server that may have the newest state is away;
- the disks are more than 5 s behind, and at times from 2 s;
- all of a slot's disks were failing;
- the disks have writes that came after missing ones.

It knows how far the slots were written from notes that the coordinator keeps in etcd. If no coordinator was running before the cut, or etcd has lost its data, it says that the loss is unknown.
Check then that the times which it prints are those of the cut.

**With `--auto-recover` on every coordinator,** step 3 runs by itself, and the events say so. It waits for you if `gimbal recover` would refuse, if a server is back without its files, or if the loss is unknown, as it can be after a second cut within seconds of a recovery.

### Accepting a loss

If no better disks will come, or servers without disks have lost every copy of some slots, `gimbal accept-loss 0-16383` goes on with what is left. Try it with `--dry-run` first.
Each slot goes back to the last state of which a whole copy is left, so no transaction is torn. The command says as of when that is, or that the slot starts empty.

- **Writes that came after lost ones** can survive at a server that was still copying the slot. They are not served. The command first saves them to `salvage-TIME.gimbal`, or to `--salvage FILE`, and refuses if it cannot.
  It reads them from the servers, so give it `--server-password-file` if they have a password.
- **Servers that are cut off** stop serving within 5 s if they are fewer than half, and the command waits for that. Half or more may go on serving the clients that reach them, so stop those yourself first.
- **A server that is loading its disk** is never given up. The command and `gimbal recover` say so until it is up; to go on without it, stop it.
- If half of the servers or more stay away, they are not declared down by themselves. The command gives them up, once they have been unheard for 5 s and three servers are up.

### Restoring after a loss

`gimbal accept-loss` prints the command that restores the salvaged writes and fills the lost slots from a backup of this cluster:

```sh
gimbal restore salvage-20270108-120000.gimbal monday.gimbal --keep-newer --slots 0-2730,8192-10922 --servers HOST:7000
```

- **Name all the files in one command.** Each key comes from the file that has it newest, and so does each part of a large collection. In a later command, a newer backup replaces
  what came from an older one for 30 days, but it may not replace what came from a salvage. A salvage alone needs `--no-backup`.
- **`--slots` leaves the undamaged slots alone.** Without it, every key that was deleted since the backup would come back. In the lost slots such keys do come back, and so can deleted elements.
- **`--keep-newer` keeps a value that was written after the backup.** It replaces one that survived on an old disk, or deletes it if the backup's has expired.
  For 30 days the expiry of a surviving hash's field does not count as a write. After any recovery, that takes a hidden note of about 24 bytes for each such hash.
- **A salvage has the newest value of each key that it has, and its deletions.** So a slot may then hold half of a transaction, and a large collection may lack the changes that were lost.
  Leave the salvage out if that matters more than its writes.
- If the files have only a part of a large collection, that part is restored, the key is named, and the exit code is 1.
