# HMGET indexed a whole hash, which the meter undercharged

- Row: none
- State: partly fixed
- Found by: the outside review of 3e19b13, as a suspicion
- Cost: none

A command that named eight fields or more built an index of all the fields of its hash. The meter charges 50 ns for a field, and the outside
review put the true cost on a very large hash at about four times that.

Charging more would have refused legal reads of the largest hashes. Instead, `HMGET` and `HSET` index only the fields that they name, and
find those in one pass. The other commands never used the index, and no longer build it.

`HashValue.IndexesOnlyTheFieldsThatAreNamed` fails without the fix.

On a crowded machine, the best of forty `HMGET`s of eight fields from a hash of 90,000 took 9 to 12 ms in three runs. With an index of all
the fields, grown step by step, it took 29 ms in two. The meter charges about 4.7 ms, so there it is still about twofold too low.

`tests/known/scripts/reads_of_a_large_hash_outlast_the_limit.py` shows what is left. A transaction of six `HMGET`s of seven names, on 90,000 fields of varying length, is accepted, and the median of forty took 32 to 55 ms in six runs on a crowded machine, against the limit of 30 ms.
The best of forty took 36 to 40 ms in three runs and under 30 in a fourth, and 28 to 32 ms with fields of one length. So the script may pass on a faster machine.
