# HRANDFIELD walked a hash that had an expired field

- Row: none
- State: partly fixed
- Found by: an independent model tester of data types
- Cost: none measured

An expired field keeps its place in the pages until it is purged, so positions could be found only by a pass over all. At two million fields that was refused.
`Draw` now draws among all places, and again where it meets an expired field. The test is `RandomFieldsAreDrawnWithoutAWalkThoughManyHaveExpired`.

At first the draws had no bound. An independent model tester of the fix found that with 16 live fields among 400,000, up to 12% of calls were then refused, though a pass would have fitted.
They now end well before the cost of a pass, which follows. The test is `ARandomFieldIsFoundAmongVeryManyThatHaveExpired`.

If nearly all of millions have expired, finding the rest still takes too long, for `HGETALL` too, until the purge has come far enough. No tree lists the fields that have no deadline, and adding one would change the stored format.
`tests/open/scripts/hgetall_is_refused_behind_millions_of_expired_fields.py` shows that.
