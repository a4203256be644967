# A move that had been repeated or overtaken could not be cancelled

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a move's record in etcd has one more field, and an overtaken move's record is kept for as long as any of its tablets moves. A move that a later one sent elsewhere now exits with 1.

It showed in three ways. None put data at risk.

1. A capped move was given twice. `gimbal cancel` said "Cancelled" and exited with 0, but finished the move without its cap. The repeat's legs began at the members that it found, which were the first move's target and backups, so cancelling exchanged two equal sets. A cancel of the first took the tablets' new id for their arrival.
2. A later move took the slots to another server. The first printed "Moved" and exited with 0, because the lineage had ended, wherever that was.
3. A fault in one tablet overtook a capped move. Its other tablets went on at the cap, and `gimbal cancel` said that the move had already ended.

A repeat now records the members that its slots had before the first move, and a cancel sends them there. Nothing else uses those, so a repeat chooses and keeps its way as before. A cancel of the earlier move is refused, and names the move to cancel. A superseded move ends as `overtaken` unless its target owns the whole range, and so does a cancellation that a later move took slots from. An overtaken move keeps its legs while any tablet has its id, and a cancel makes it run again with those tablets.

The tests are in `src/coordinator/tests/cancel_test.cc`. `Move.ThereAndBackBeforeTheFirstHasFinishedAndThenTheTabletIsWholeAgain` had expected `done` of a move whose target never had a complete copy, and now expects `overtaken`.

Tablets that a repair took out of a move stay where the repair put them, which may be the target. `gimbal cancel` then says that some slots had left the move, and why. [The entry on goals](../goals.md#cancelling) has the rules.
