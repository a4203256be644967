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

## What two shortcuts cost in a stall

Both were suspected from reading, and then timed alone, on a busy machine.

| | before | after | by |
|---|---|---|---|
| the first search of a full pending log, of 9,084 and 63,887 entries | 0.7-1.3 and 4.5-6.1 ms | 14-41 µs | leaving at most 512 entries unindexed |
| completing one slot, while 4,096 and 65,000 requests wait in others | 14 and 488 µs | 0.01 µs | counting the waits in each group of 64 slots |
