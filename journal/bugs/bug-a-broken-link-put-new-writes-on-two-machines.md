# A broken link put new writes on two machines, with every server shown as up

- Row: J3
- State: fixed
- Found by: a model's review; an independent model tester reproduced it
- Cost: while the link is broken, the third machine owns every tablet and answers every read, and moves and drains wait; not measured

Only the link between two of three machines was broken. Every server was `up`, 2,000 writes were acknowledged, and the crash of two machines then lost over half of them.

All members of a tablet had to reach each other, so no tablet could be on all three. At first we saw no choice but to refuse every write, and only gave the status an alarm of its own for tablets that acknowledge writes on fewer than three machines.
One case did so with no link broken between servers, and [was fixed](bug-an-unheard-third-machine-got-no-writes.md).

Now a tablet keeps its three machines, and [the member that reaches both others owns it](../a-hub-beside-a-broken-link.md). The tester's script then lost none of its 2,000 writes.

`Machines/BrokenLinks` asks, for all 15 sets of links between two machines, that every copy stays on three. The story `a-write-beside-a-broken-link-outlives-any-two-machines` crashes two of them.
