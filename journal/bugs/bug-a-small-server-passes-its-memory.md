# A small server takes over 1.1 times its memory

- Row: J70
- State: refuted
- Found by: a reading of the journal
- Cost: none

A full server of 256M or 512M [was seen](../the-work-that-did-not-land.md) to take 1.32 or 1.14 times its `--memory`, and that was listed as a breach of the promised 1.1.

But [the manual](../../docs/installing.md#sizing) promises that only "from `--memory 1G` up", in the same words as in 0.2.0, and no other document promises it. The program takes 25 MiB and clients are assured of 32, which is more than a tenth of either budget.
Nothing was changed, and the figures were not measured again.
