# The story of making room for a repair missed its mark on seed 22

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

`other-copies-make-room-for-a-repair` failed on one seed of 25, though the cluster healed. It filled the servers to 75% on average, and on that seed one
survivor still had the room for the slot that was meant to fit nowhere. So the story was wrong, not the system.

It now goes on filling each survivor until the slot does not fit there, and demands the same as before. It passes 60 seeds of 60.

The bug was found, and the fix first written, in 67cd2af, which did not land.
