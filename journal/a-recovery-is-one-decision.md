# A recovery is one decision

**Problem.** After more copies were lost than the promises cover, a recovery served first and decided later. Its owner, the *decider*, began an ordinary fill with permission to skip,
learnt what existed from its donors' refusals, chose slot by slot, and noted each choice on its own disk. A second fault then found writes that rested on a choice which nobody could read.
Suspects, torn names, young copies, turns and three guesses about vanished epochs all made up for that. It gave four of the README's eight rows of lost data and wrong answers, and by a
model-labelled count 47 of the journal's first 274 bugs. Each fix had added a rule, and the rows stayed: with real processes `gimbal accept-loss` tore 970 of 2,000 `MSET` pairs.
A judge that excuses no slot for being named failed 125 of 2,000 seeds of that design. And since backups had to start empty, three identical disks of 100 MB exchanged 218 and 234 MB.

**The invariant now:** a slot serves a prefix of its log, followed by the writes of later epochs. The coordinator chooses each cut with one function (`decide/cut`), and the map records it before
anything serves. [protocol.md](../docs/protocol.md#after-a-loss) has the rules.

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
