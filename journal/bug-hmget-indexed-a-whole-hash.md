# HMGET indexed a whole hash, which the meter undercharged

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13, as a suspicion
- Cost: none

A command that named eight fields or more built an index of all the fields of its hash. The meter charges 50 ns for a field, and the outside
review put the true cost on a very large hash at about four times that.

Charging more would have refused legal reads of the largest hashes. Instead, `HMGET` and `HSET` index only the fields that they name, and
find those in one pass. The other commands never used the index, and no longer build it.

`HashValue.IndexesOnlyTheFieldsThatAreNamed` fails without the fix.
