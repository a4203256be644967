# A scan of the cluster became slow

- Row: none
- State: open
- Found by: [the check from outside](../../docs/testing.md#the-check-from-outside), on crowded cores
- Cost: none

A whole `SCAN` of 25,000 keys through the proxy takes 0.4 to 0.6 s, where `60206d1` took 0.04 to 0.07 s. Both need about 45 steps. That is with five servers of two threads on three crowded cores.
Under the load of the scenario `sweeps` on those cores, one scan took 53 s. It missed no key.

The likely cause was found by reading. `ScanOwnedSlots` takes one round for each slot, and now goes through all of a server's slots and not only one thread's. So each slot of another thread costs a round trip between threads.
No fix was tried.
