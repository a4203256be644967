# Two crashes in a restart gave CLUSTERDOWN

- Row: F15
- State: partly fixed
- Found by: the journal, and then an independent model tester
- Cost: if the restarted server never returns, the slot says `CLUSTERDOWN` only once its plan has lapsed

Two of a tablet's servers crashed during the `gimbal restart` of the third. Reads got `CLUSTERDOWN` until that disk was loaded: for 1.4 s with 6 million small keys, and 3.1 s with 19 million. That error says that an operator must act, and nobody had to.

A shard called a slot lost whenever no live copy was left. It now holds the request, and then says `TRYAGAIN`, while the map has one of the tablet's holders down for a planned restart.
The coordinator ends that plan if the server fell silent unsaved or is overdue, and a witness's word ends it too.

`story/a-slot-that-awaits-a-restart-is-not-called-lost` and `story/a-slot-is-called-lost-once-a-restart-is-overdue` fail without the fix.

A server that keeps its memory is away for well under the 2 s, and its heir is [a donor from its first report](../a-successor-is-waited-for.md). The stories `two-crashes-as-a-restart-…` and `two-crashes-at-a-recall-…` have it away for a second.
With real processes on a busy machine, the other two were killed as a server of a million records stopped. A key was read again after 0.31 to 0.73 s in six runs, half of them with disks.

**What is left** is the wait for a server that cannot keep its memory, which grows with its disk.
`known/two-crashes-in-a-restart-cost-under-2-s` is expected to fail.
