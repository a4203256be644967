# Garbage counted against a script's memory

- Row: none
- State: fixed
- Found by: an independent model tester of data types
- Cost: a running script may hold 6 MiB more for a moment, and pays for the collections from its 30 ms

A script that made 40 strings of 1 MB and kept none ran out of memory. So did one with 9.5 MB alive. The allocator counted all of Lua's heap, and Lua 5.1 collects slowly, and never inside an allocation.

The limit is now judged in the hook, after a full collection. The allocator allows two more of the largest values, to get there. The test is `ItsGarbageDoesNotCountAgainstItsMemory`.
