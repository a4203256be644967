# Donors hold the memory that their own fills wait for

- Row: H8
- State: open
- Found by: the outside review of 3e19b13
- Cost: none

Seed 3003806 of `swarm-sigterm-memory` at 3e19b13 did not heal, with no fault left. By the review's account, servers kept copies as donors of tablets that could not settle, and so had no room for their own fills.

It suggested releasing one donor for each complete member. That was not built: the map does not say which donors are complete, nor how many have been released already, and releasing the wrong one would leave old writes on fewer than three servers.

**No test shows the bug, since we could not make it happen again.** The seed passes now, but it stands for another run at any later commit. We tried a story in which a third of the tablets move
to new servers at once, with no reservations, while clients fill the cluster. It settled on all of 12 seeds, and was not kept. At 3e19b13, `gimbal-sim --cases swarm-sigterm-memory --seed 3003806` still gives the review's run.
