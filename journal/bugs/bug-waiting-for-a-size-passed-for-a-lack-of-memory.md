# Waiting for a size passed for a lack of memory, and a recovery never ended

- Row: none
- State: fixed
- Found by: the simulator
- Cost: a filler that hears no size keeps its seat until it really runs out of memory

In seed 9 of `swarm-of-power-cuts`, a recovery on servers that were 55% full never ended. The coordinator replaced a backup every second, because it had "run out of memory". Every member had over 7 MB of its 16 MiB free.

A fill asks the holders in turn for the size of its tablet, four times a second, and only one that has a complete copy of every slot answers. After three power cuts no member had that.
On a server that is over half full, a fill waits 2 s for the answer, and then goes on without. But it reported that wait as a lack of memory, and the coordinator replaces such a filler after 1 s.
Each new epoch began the wait again for all three members, and their turn among the holders too. So the decider never pulled the rest of its last slot.

A fill now reports a lack of memory only if its reservation was refused, or if it has run into the pool's limit.

`a-filler-that-only-awaits-its-size-is-not-replaced` fails without the fix.
