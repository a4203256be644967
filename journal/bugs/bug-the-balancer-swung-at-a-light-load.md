# The balancer handed the same slots back and forth at a light load

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: at a light load, slots may stay uneven where evening them would give a shard 150 requests a second

With 300 reads a second on one tablet, the balancer never came to rest. It evens out requests while some shard has 200 a second, and slots otherwise.
Spreading the requests made the cluster idle, and evening out the slots handed the same requests back.

A step for the sake of slots now adds no requests to a shard that would then have 150 a second. `LightLoad.IsNotHandedBackAndForth` is the test; it failed at 300 and 380 a second.
