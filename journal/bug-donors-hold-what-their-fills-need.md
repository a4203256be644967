# Donors hold the memory that their own fills wait for

- Row: H8
- State: open
- Found by: the outside review of 3e19b13
- Cost: none

Seed 3003806 of `swarm-sigterm-memory` at 3e19b13 did not heal, with no fault left. By the review's account, servers kept copies as donors of tablets that could not settle, and so had no room for their own fills.

It suggested releasing one donor for each complete member. That was not built: the map does not say which donors are complete, nor how many have been released already, and releasing the wrong one would leave old writes on fewer than three servers. No story shows the bug yet.

Seed 3005214 of the same swarm, in which a server refused writes while a repair waited, has not been examined, and its judge is unchanged.
