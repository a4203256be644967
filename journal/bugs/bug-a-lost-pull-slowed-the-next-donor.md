# One lost priority pull doubled the wait for the next donor too

- Row: none
- State: fixed
- Found by: the work of 67cd2af, which did not land
- Cost: a slow link takes one more timeout before the wait grows

All donors share one timeout for priority pulls, and each loss doubled it. Three losses at three donors held a read for 350 ms.

It now grows only when the same donor is silent again. The story `a-lost-pull-does-not-slow-the-next-donor` fails without this.

The bug was found, and the fix first written, in 67cd2af, which did not land.
