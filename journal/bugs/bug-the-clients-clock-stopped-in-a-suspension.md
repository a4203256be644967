# The client's clock stopped while its machine was suspended

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

The review suspected this from reading. The client's reactor used `CLOCK_MONOTONIC`, which stands still in a suspension. A machine that slept
for minutes in the middle of a write woke with its timeout unspent, and repeated the write after the servers had forgotten it.

The reactor now uses `CLOCK_BOOTTIME`, as the servers do. `AWriteIsNotRepeatedAfterALongSuspension` advances that clock alone by 100 s, and was
seen to fail with the old one.
