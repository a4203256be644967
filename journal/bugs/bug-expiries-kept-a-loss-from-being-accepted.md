# Expiries kept a loss from being accepted

- Row: none
- State: fixed
- Found by: an independent model tester of disks and tools
- Cost: expired keys of a lost slot keep their memory until it is recovered or given up

Three donors were lost in a move, and the new members had 30,000 later keys with times to live. `gimbal accept-loss` failed each time, so the slots stayed down.

The owner refused its clients in a lost slot, but still logged expiries there. Each was one more write above the cut, so every salvage was out of date before it could be named.
The expirer now takes a lost slot for one that it does not own, which also stops reviews and floors of outcomes.

The story is `nothing-expires-in-a-lost-slot`.
