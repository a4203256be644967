# A disk that was given up came back, and tore a slot without a name

- Row: none
- State: partly fixed
- Found by: an independent model tester
- Cost: after a recovery that was cut short, more slots are named that may be whole. A second recovery pulls again what the first had not finished. Each copy takes 8 more bytes. No field or note is added. None of this was measured.

Only one disk had a transaction, and its server stayed away after a power cut. The loss was accepted, and another transaction was served on top of the older state.
The power failed again before the slot had been copied, and all the servers came back. `gimbal recover` put the second transaction on top of the first, and called the slot whole.

The decider's files said which point it had chosen. But the next recovery named the slot only if it went on from an earlier point, and here it found a later one.

## The fix

Any other point now gives the name. The stories `naming-a-disk-that-was-given-up-…` found five more ways to the same end:

- The decider kept running, and the command was run again. Its copy still claimed the chosen point, so the returned disk left out every key that it had written since, and those vanished.
  An unfinished copy now gives up that claim when another recovery begins.
- The image of an unfinished copy made the same claim on the disk. It no longer does.
- The first recovery had not chosen, and the second chose for it, with no place to record that. Its files now say that nobody can tell.
- The new members of a move kept running, and had no write yet when the gap was skipped. The slot is now a suspect until its decider has saved it, and another recovery names it.
- The server that returned had stopped cleanly in the very epoch before the first recovery. Its copy seemed to reach that recovery, so no choice was compared. The decider now looks for such a copy in the first refusals.

A choice of nothing at all also read as no choice, and no longer does. That has no story.
Each of the other parts has a story that failed without it, and all but the last have a planted bug. On real processes the first case gave 3, 2 and 3 without a name, and now gives the name.

The decider's suspect could also be lost with its disk. So where the decider carries on a copy from before the recovery, every other member now suspects the slot from its install, ahead of any write, until it has saved all of it or the recovery has ended.
`naming-needs-no-suspect-on-the-deciders-disk` failed without that. It shares the planted bug of the decider's suspect, and was not run on real processes.
The cost is that such a slot is named even if it is whole, when a second recovery begins or a member restarts before the first has ended.

## What is left

The slot is named, and not mended. To go on from the chosen point, the decider would have to keep both kinds of pull away from every copy that goes further, and such a copy may be the only one left.
