# Versions carry the epoch

**Problem.** A log position alone is ambiguous after a failover: two owners may each have ordered an entry 1,001. The first
design therefore attached an epoch to every entry, commit point and `since`, and carried the position on "from the highest"
at splits and merges. Versions must also rise after an operator accepts a loss, or after a restore from disk, when the highest
position ever issued is exactly what nobody knows.

**Options**, compared on paper only.

1. A plain counter, with the epoch beside it. Small, dense versions and no limit on epochs. Every comparison needs two fields,
   and a loss needs a guessed jump.
2. The epoch in the high bits. A version must fit in 53 bits, so this spends a finite budget.

**Chosen: 2**, with 20 bits of epoch and 33 of sequence (`src/base/ids.h`, commit 7b860c0). One integer comparison orders
everything. Splits, merges, losses and restores need no rule at all, since each begins a higher epoch. Sequence 0 of an epoch
became a natural commit point for "the epoch has started and its inherited entries have committed".

**What it costs.** Epochs count for each slot, not for the cluster, so a slot has a million changes of membership: 280 years at
ten a day, but under three days if something flapped five times a second. The coordinator therefore overtakes a proposal only for a
reason, or with backoff. An epoch has 8.6 billion writes; the owner asks for a new epoch at half of that. With every
coordinator down, a tablet at 25,000 writes a second has two more days before it answers `TRYAGAIN`.
