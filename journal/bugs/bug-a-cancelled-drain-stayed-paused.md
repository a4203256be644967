# A cancelled drain stayed paused, and hung the next

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: none

`gimbal drain s1 --cancel` of a paused drain said "no longer draining". But its queued tablets stayed `moving` for good, and the next drain of s1 joined the paused operation and never returned.

That command changed only the server's state, whereas `gimbal cancel` also cancelled the operation. Now both do both.

`Drains.ACancelEndsThePauseToo` failed before.
