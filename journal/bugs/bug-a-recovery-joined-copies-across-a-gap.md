# A recovery joined copies across a gap

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: `gimbal recover` refuses a gap, and `gimbal accept-loss` salvages the writes above it

Three keys of one slot held 100 each. One transaction moved 50 from the first to the second, the slot began to move, and another moved 1 from the first to
the third. The power failed 0.4 s later, with no alarm on any disk. After `gimbal recover` the keys held 49, 100 and 101. With sound disks the tester saw it in 3 of 23 such moves.

A member that is filling has on its disk only the writes since it joined. If the old members' disks ended before that point, the decider took the
newer part, skipped the gap, and put the older copy under it, which made a state that the slot never had.

## A fix that was undone

In 6bb5cdb the decider went on from the newest point that had no gap below it. That lost acknowledged writes, in two ways.
It saw gaps that were not real: a crashed copy ends at its slot's last write, while a filler begins at the commit point of the whole tablet.
And above a real gap it gave up a sound disk's writes, however many and however old.

## The fix

A gap is now known and not guessed. A handover tells each new member the last write that each slot had, and the member's files record that its copy rests on that write.
An older copy that has that write leaves no gap, wherever it ends.

What may be given up is bounded. A new copy is young for 1.6 s, and then its files say that it no longer is. By then any disk that lacks the write below it has raised an alarm.
No clocks are compared.

A refusal describes the donor's copies, so the decider sees the whole chain before it serves anything (`src/tablet/fill/refusals.cc`). It goes back only if a write is really missing, every copy above it
died young, and going back gives a whole state. So a sound disk's write is given up only if an older write of its slot is on no disk.

The stories in `sim/stories/gap_stories.cc` fail with each part switched off, and `swarm-of-gaps` demands a state that the slot once had.

## What is left

If every disk that had the whole slot is lost or had raised an alarm, and the fill had gone on for longer, the missing writes are on no disk and the later ones are saved.
To keep those can break a transaction, and to drop them loses saved writes without limit. The decider keeps them, and reports the slot as torn: `gimbal recover` names it,
`gimbal status` shows it for ten minutes, and the coordinator logs it. `sim.known.a-long-gap-leaves-a-state-that-was` shows the state, and `a-gap-that-stays-is-named` the report.

## Names that were lost

The name was kept only in the memory of the decider and the coordinator, so another power cut took it. It is now a note in the decider's stream, ahead of the copy that it is true of, and each of the slot's images repeats it.
The other members of the recovery get it with the records. It ends ten minutes after the last recovery. `a-torn-slot-is-still-named-after-a-second-power-cut` and `a-torn-slot-is-still-named-without-its-deciders-disk` fail without that,
and `swarm-of-gaps` no longer excuses a missing name after a second cut. To keep the name in the map was the other way, but the decider may save a slot while no coordinator listens.

What a recovery chose was not recorded either. If it was interrupted and the disk that it chose from was then lost, the next one put its writes on an older state without a word.
The decider's files now say what it chose, in the note that says what a copy rests on. The next recovery names the slot if it must go on from an earlier point, or if that note is gone with the decider's disk.
So the backups need not be told, and no request waits for them. The stories are `a-slot-is-named-if-a-recovery-loses-…` and `a-slot-is-not-named-if-a-recovery-…`.

One case stayed unnamed at first: the decider's disk hangs, or the power fails, before that note is synced; another member's disk has a write that came after it; and the disk that was chosen, a third one, is lost as well.
The note is ahead of every write that rests on it. So a disk that says "not yet" is now believed only if no other has later writes of that recovery, and otherwise the slot is named, though it may be whole.
`naming-needs-no-choice-on-the-deciders-disk` fails without that. It was not run on real processes. A choice that is [too new](bug-a-disk-that-was-given-up-tore-a-slot.md) was another way to lose a name.

`gimbal recover` used to drop the names that it had seen when it ended with an error or was interrupted. It now prints them on every way out, which `tests/test_recover_command.py` checks.

The fresh seed 7007004 of `swarm-of-power-cuts` fails by what is left. A write that was 1.3 s old was lost in a second cut. It was on no disk, since the three servers that had taken it had alarms all that time.
A fourth had joined the tablet 0.9 s before the cut and had no alarm, which is why the judge does not excuse the loss. Its copy rested on the missing write, and was given up. We left the judge as it is.

**Since [a recovery became one decision](../a-recovery-is-one-decision.md),** no code joins copies across a gap. The story `a-long-gap-leaves-a-state-that-was` now passes.
