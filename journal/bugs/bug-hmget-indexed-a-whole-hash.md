# HMGET indexed a whole hash, which the meter undercharged

- Row: none
- State: partly fixed
- Found by: the outside review of 3e19b13, as a suspicion
- Cost: a transaction may hold about half as many `HMGET`s or `HSET`s of many names on a very large hash; any single one still fits

A command that named eight fields or more built an index of all the fields of its hash. The meter charges 50 ns for a field, and the outside
review put the true cost on a very large hash at about four times that.

Charging more would have refused legal reads of the largest hashes. Instead, `HMGET` and `HSET` index only the fields that they name, and
find those in one pass. The other commands never used the index, and no longer build it.

`HashValue.IndexesOnlyTheFieldsThatAreNamed` fails without the fix.

That left the meter about twofold too low. A transaction of six `HMGET`s of seven names, on 90,000 fields of varying length, was accepted, and the median of forty took 50 to 63 ms on a crowded machine, against the limit of 30 ms.

Each field is now also charged 7 ns for each name that it is compared with, up to eight, and the list of fields is allocated once. Three such `HMGET`s are accepted. They took 30 to 34 ms with the charge alone, and 22 ms with both changes, in a run beside
one of 54 ms with neither. The meter is an estimate, so starved cores can still take longer. `FurtherNamesAreChargedButOneCommandOnTheLargestHashFits` tests the charge.

A tester then saw 34 and 35 ms in two runs of three, on a machine with three times as much work as cores. So `tests/known/test_clients.py::test_the_longest_transaction_of_hmgets_keeps_to_30_ms` stays an expected failure, though a quiet machine may pass it.
