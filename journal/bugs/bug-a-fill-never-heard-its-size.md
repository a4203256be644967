# A fill that never heard its size took the room to serve

- Row: none
- State: fixed
- Found by: the work of 67cd2af, which did not land
- Cost: none

Seed 1849 of `swarm-sigterm-memory` showed writes that got `OOM` during a repair. A shard's fills shared one counter to choose whom to ask for a size, so one
fill always asked the same incomplete holder. After 2 s it went on without a reservation. Each fill now counts for itself, and the story
`every-fill-asks-every-holder-for-its-size` fails without that.

Seed 6263 showed a second way. A fill on a nearly empty server began before it had heard its size, and pulled until the next tick, though other fills had by then
reserved all the room. It now stops as soon as the room is no longer plentiful. That part has no test of its own, since the gap is one tick long.

The bug was found, and the fix first written, in 67cd2af, which did not land.
