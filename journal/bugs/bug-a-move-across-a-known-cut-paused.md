# A move across a link that was known to be broken paused its slots

- Row: none
- State: fixed
- Found by: the work of 67cd2af, which did not land
- Cost: none

The target could not seal the source, and had to wait for its promises to run out: writes stalled for 420 ms in the simulator.

A move that chooses its own way now goes through the backups if that link is known to be broken. The story `a-move-across-a-known-cut-causes-no-pause` fails
without this. A cut that nobody has noticed yet still costs that pause.

The bug was found, and the fix first written, in 67cd2af, which did not land.
