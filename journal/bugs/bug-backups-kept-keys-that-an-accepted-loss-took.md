# After an accepted loss, backups kept keys that their owner lacked

- Row: W1
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: after an accepted loss the backups copy the whole tablet from the owner, even slots that they had; `Install` has two more fields

A move lost its three donors, and the loss was accepted. The owner skipped the gap, but each backup kept the records that it had already pulled from the lost donors.
The tablet settled with copies that differed, and a key that the owner called absent came back at the next change of owner.

The members each put a slot together for themselves, which is sound only while there is one true history to converge on. After a loss there is none. So now one
member, the decider, puts it together, and every other member starts an empty copy and takes the decider's. Their old copies stay as sources for the decider.

Two smaller ways to the same wrong answer were found by reading, and have no test of their own. The decider forgets which keys the lost donors had called absent, since an older disk may have them.
And it shows no record that a source had merely pulled, since its sweep may go to another source and never bring that record.

`story/backups-keep-nothing-that-the-decider-lacks` was seen to fail with the old rule planted (`loss.backups_keep_their_copies`), as were 33 of 100 seeds of `swarm-of-losses`.
