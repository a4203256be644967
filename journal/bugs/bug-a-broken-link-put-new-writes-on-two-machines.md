# A broken link put new writes on two machines, with every server shown as up

- Row: J3
- State: open
- Found by: a model's review; an independent model tester reproduced it
- Cost: none

Only the link between two of three machines was broken. Every server was `up`, 2,000 writes were acknowledged, and the crash of two machines then lost over half of them.

All members of a tablet must reach each other, so no tablet can be on all three. The choice is between two machines and refusing every write for one broken link, which would break the promise that writes resume within 2 s of a partial cut.
So the behaviour under such a cut has not changed, and two crashes still lose those writes. Only the status has.

The status already named the broken links. But its only alarm said that copies are parted "as soon as a third machine has room", and nothing told a tablet with a log member from one without.
It now has an alarm of its own for tablets that acknowledge writes on fewer than three machines. One case did so with no link broken between servers, and [is fixed](bug-an-unheard-third-machine-got-no-writes.md).

The script asked for data to survive the cut and two crashes. `Machines/BrokenLinks` asks for less, for all 15 sets of links between two machines: a tablet writes on two only if each server of the third is shown as cut off from it,
the status is then not healthy and has the alarm, and once the alarm has gone every write is on three.
