# Copies of 100,000 elements are refused

- Row: none
- State: open
- Found by: an independent model tester of data types
- Cost: none

The documents say that one command can copy or store 100,000 short elements. That was tested with names such as `e12345`. With `user:12345` it was never true of sorted sets, lists, or hashes with deadlines.

| command | most that it took, in steps of 10,000 | its quickest of three round trips |
|---|---|---|
| `COPY` of a sorted set, a list | 90,000 | 92, 69 ms |
| `COPY` of a hash with deadlines | 80,000 | 120 ms |
| `ZRANGESTORE`, `ZINTERSTORE`, `ZDIFFSTORE` | 90,000 | 54, 70, 76 ms |
| `ZUNIONSTORE` | 80,000 | 75 ms |
| `COPY` of a set or a plain hash, `SUNIONSTORE` | 130,000 or more | 86, 102, 53 ms |

The machine was crowded, and the times include the backups. Still, nothing suggests that the charges are too high, and lowering them would break the 30 ms for which one request may hold a shard.
The figure needs a cheaper way to build a collection's trees. `copies_of_100000_elements_are_refused.py` shows it.
