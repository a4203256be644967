# A move in waves lost the room that it was promised

- Row: none
- State: partly fixed
- Found by: an independent model tester of moves
- Cost: a paused move keeps writes out of the room for its remaining waves

Clients filled the target of a move in four waves, and it ended as `overtaken`. Only the wave that was under way had a reservation.

`tablet/fill/queued_waves` now keeps writes out of the room for the others, by the sizes in the map, and hands it to each fill. It is no grant: a repair may take it, since a paused move must not keep a tablet at two copies, and the waves then give all of it up.
The sizes are those at the order, so a range that grows much before its wave can still find too little room.

An independent model tester of the fix deleted a paused move's keys, and the target answered `OOM` at 29% full. The coordinator now lowers a queued wave's size when it has shrunk: `story/queued-waves-give-up-the-room-of-deleted-keys`.
By reading, a coordinator that has not heard the sizes yet lowers them too, and the room is then not kept.

The test is `story/a-move-in-waves-keeps-its-room`, with `fill.reserves_for_one_wave` as its planted bug.
