# A restore after a loss cannot know what was lost

- Row: J24
- State: open
- Found by: a review of the documented limits
- Cost: none

**Deleted keys come back, and must.** Take two histories with one backup that has `k`. In one, `k` is then deleted; in both, every copy of the slot is then lost. What survives is the same, so a restore does the same in both.
It must bring `k` back in the second, and so does in the first. The same holds for elements.

**Half of a transaction** comes back where a salvage has a record from above the gap, and the transaction's other keys had not been copied. Records do not say which keys were written together, so the restore cannot tell. Leaving out every doubtful record would lose acknowledged writes instead.

`restore_after_a_loss_brings_back_a_deleted_key.py` shows the first.
