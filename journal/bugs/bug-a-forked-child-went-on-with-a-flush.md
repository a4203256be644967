# A forked child went on with its parent's FLUSHALL

- Row: none
- State: fixed
- Found by: an independent model tester of the clients
- Cost: none

Each step of a flush has a `ONCE` name, but the flush as a whole has none. A child inherited it, took the later steps under names of its own, and deleted keys that were written after the parent's reply.
A flush now ends as `kUncertain` in any process but the one that began it. The test is `AForkedChildDoesNotGoOnWithItsParentsFlush`.
