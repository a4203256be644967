# The descriptors of segments were neither counted nor freed

- Row: H18
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a slot with very many tiny segments has its records copied once more in the background; not measured

A client could make every key a segment. Each segment has a descriptor on the heap, in a table that never shrank and that no account knew
of. After all the keys were deleted and the server was filled again, it was far over `--memory`.

The lowest free number is now used first, and the table shrinks from its end. Descriptors beyond what the slot's data explains count as used
memory, and a new chore of the store joins tiny segments and moves those with high numbers. The abort at 33 million segments in a slot,
which was found by reading, was not reproduced.

The three `TinySegments` tests in `src/store/store_test.cc` show it, and the first fails when the table is no longer shrunk and counted.
