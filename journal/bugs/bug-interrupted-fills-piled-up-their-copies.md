# Interrupted fills piled up their copies, and the repair never ended

- Row: H8
- State: fixed
- Found by: an independent model tester
- Cost: on a server that is over half full, a part that is pulled beside an unfinished copy also erases records of that copy, in the same turn. That was not measured.

Four servers held one slot of 40% of a server's memory. One member was restarted, and each filler was paused for under a second when it had 80% of the slot. After four pauses both spare servers were full,
writes got `OOM`, and the tablet stayed at two copies.

A filler that is removed keeps its unfinished copy as a donor. When it is chosen again it starts another, and the older ones were freed only when that was complete.

To free them whole would leave the writes of their epochs on two servers. But most of such a copy is what it had pulled, which is older than its `since`, counts for no promise, and is not on its disk either.
Those records are now erased as the next fill goes on, if the server is over half full, some member is complete, and no recovery is under way. The writes that came by the log stay, so
[a slot that is rewritten again and again](bug-catching-up-a-large-slot-fills-the-server.md) can still lack room.

`an-interrupted-fill-makes-way-for-the-next` fails without the fix.

A tester then found that the first version began each search at the start of the old copy's log, and looked at about a megabyte. If that much had come by the log before any pull, nothing was ever erased.
The copy now remembers how far the search has got. `an-interrupted-fill-that-began-with-writes-makes-way` fails without that.
