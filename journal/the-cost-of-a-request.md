# What a request costs before the store

`build/request_benchmark` parses a request with a 20-byte key, finds its command and computes its slot. On a busy machine, three runs each:

| | GET | SET |
|---|---|---|
| CRC a byte at a time | 67-68 ns | 88-89 ns |
| four bytes at a time (commit fe0df5f) | 43-44 ns | 47-48 ns |

The parser was written with care and the CRC without, but the CRC's chain of dependent lookups was at least a third of the whole.

**A request that arrives in pieces is read twice**, once to find its end and once for its arguments. Keeping offsets instead would add
a pass to every request, to spare the rare one; starting again at each piece would be quadratic.

**SLOWLOG times only requests that wait.** Two clock readings for every command would be a large part of the figures above, and what
is slow in Gimbal is waiting: for a commit, a pull or a handover.
