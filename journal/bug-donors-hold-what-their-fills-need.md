# Donors hold the memory that their own fills wait for

- Row: H8
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: a server that is 97% full may give up its last room for writes to a copy that releases a donor.

Seed 3003806 of `swarm-sigterm-memory` at 3e19b13 did not heal, with no fault left. By the review's account, servers kept copies as donors of tablets that could not settle, and so had no room for their own fills.

It suggested releasing one donor for each complete member. That was not built: the map does not say which donors are complete, nor how many have been released already, and releasing the wrong one would leave old writes on fewer than three servers.

Seeds 323 and 554 of `swarm-memory` showed it again, when that swarm demanded healing from any cluster whose data was within the limit for writes. In the first, clients filled the cluster during moves that had been sent on.
The donors had the older writes and the members the newer, and none had the room for both. To free either would leave acknowledged writes on fewer than three servers, so we kept them.

**What is mended.** A second look at seed 323 showed tablets that had two complete members and lacked a few kilobytes on the third, while two donors each kept a whole copy. Their filler had the room for them, but a nearly full server
began no copy unless all of its copies fitted. A server that is 97% full now finishes a copy by itself, if it is the last that its tablet lacks and a donor then gets its memory back. It does not while the repair
[cannot end](bug-a-repair-takes-the-room-to-serve.md). `a-full-server-finishes-the-copy-that-releases-a-donor` fails without it. Seed 323 then healed with no allowance for donors at all.

The swarm used to count all that donors hold against the cluster, and delete data if the sum was too much. It now counts only the donors of tablets that have two or more members still filling.

**What is left.** Those tablets can still wait for good. `gimbal-sim --cases known/donors-give-up-the-memory-that-a-move-needs` shows it, with one large slot. With a tablet of many small slots the same story settled, piece by piece.
No donor can be released there. A fix would have to trade other tablets, piece by piece, for the parts of the slot that have been copied.

**Seed 554 of `swarm-memory` fails under the narrower exception.** It passed when that was made, and a later fix to fills changed its course. The judge is right: five tablets wait for good, with the data within the limit for writes.
In one, two fillers each lack under 300 bytes, but one is over its budget and the other full. Its donors are the fillers of the other four, and so lack the room for those.
The judge and the seed are unchanged, and the seed runs by itself as an expected failure, `sim.known.memory_seed_554`. No fix has been tried for it yet. The one to try is to let a copy that lacks very little overdraw the budget, as a deletion may.
