# A repair that cannot fit makes no third copies at all

- Row: J50
- State: open
- Found by: a model's review of the documents
- Cost: none

Ten servers are 83% full, and two crash. All 20 of their tablets stay at two complete copies, though the others are below 90%. `known/a-repair-that-cannot-fit-makes-the-copies-that-do` shows it.

`FillReservations::IsPutOff` does that on purpose. A waiting copy stores every new write, so the room that a finished copy takes is room that the writes to all the others need.

Making the copies that fit is what the program did before, and [every write then got `OOM`](../charging-for-memory.md) a minute after the loss of a zone.
It survives as the planted bug `fill.takes_the_room_of_writes`, which `story/a-lost-zone-leaves-the-room-to-writes` catches. We made no new attempt. One could finish copies only where few writes come, or give them up again when writes need the room.
