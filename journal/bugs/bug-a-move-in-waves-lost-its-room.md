# A move in waves lost the room that it was promised

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: a paused move keeps writes out of the room for its remaining waves

Clients filled the target of a move in four waves, and it ended as `overtaken`. Only the wave that was under way had a reservation.

`tablet/fill/queued_waves` now keeps writes out of the room for the others, by the sizes in the map, and hands it to each fill. It is no grant: a repair may take it, since a paused move must not keep a tablet at two copies, and the waves then give all of it up.

An independent model tester of the fix deleted a paused move's keys, and the target answered `OOM` at 29% full. The coordinator now lowers a queued wave's size when it has shrunk: `story/queued-waves-give-up-the-room-of-deleted-keys`.

The sizes were still never raised. And a coordinator that had just taken over, and had heard none, set them to 0: both when it looked for shrunken waves and when it began the next one. `BytesExpected()` now serves both, and goes by the map until the owner has reported.
`story/queued-waves-keep-room-for-new-keys` and `story/queued-waves-keep-their-room-in-a-takeover` failed with 3 seeds of 3. With only the first place mended, the second story still failed with 3 seeds of 40.
Data that comes in the last second or two before a wave has no room kept for it.

The test is `story/a-move-in-waves-keeps-its-room`, with `fill.reserves_for_one_wave` as its planted bug.
