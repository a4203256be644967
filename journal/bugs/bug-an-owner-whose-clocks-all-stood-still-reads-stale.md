# A replaced owner gives a stale read after all its clocks stood still

- Row: J19
- State: open
- Found by: the journal
- Cost: none

The owner is frozen with its counter, is replaced, and wakes to a read before any news. Its state and its input are then the same as if it had never stopped.
So it gives the same answer, unless it asks a peer for every read. [That would be sound](../a-clock-that-stood-still.md), but ends local reads, and reads beside a silent member with them. It was not built.

The expected failure is `known/a-frozen-counter-gives-no-stale-read`, in the simulator, since a test cannot stop a real counter.
