# Donors hold the memory that their own fills wait for

- Row: H8
- State: open
- Found by: the outside review of 3e19b13
- Cost: none

Seed 3003806 of `swarm-sigterm-memory` at 3e19b13 did not heal, with no fault left. By the review's account, servers kept copies as donors of tablets that could not settle, and so had no room for their own fills.

It suggested releasing one donor for each complete member. That was not built: the map does not say which donors are complete, nor how many have been released already, and releasing the wrong one would leave old writes on fewer than three servers.

Seeds 323 and 554 of `swarm-memory` showed it again, when that swarm demanded healing from any cluster whose data was within the limit for writes. In the first, clients filled the cluster during moves that had been sent on.
The donors had the older writes and the members the newer, and none had the room for both. To free either would leave acknowledged writes on fewer than three servers, so we kept them.
The swarm now counts what donors hold against the cluster, and deletes data if the sum is too much.

`gimbal-sim --cases known/donors-give-up-the-memory-that-a-move-needs` shows the bug, with one large slot. With a tablet of many small slots the same story settled, piece by piece.
