# The longest MGET is refused when its keys have just expired

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

An `MGET` of 65,000 keys is answered. For up to three seconds after they have all expired it gets `ERR the request would take too long`. One of 50,000 keys passes.

A read logs the deletion of each expired key that it meets, and that work counts against its 30 ms. The refusal changes nothing, and the read passes once the round of expiry has come by.
We did not try a fix, which would have to log some of the deletions and run the read again. `test_the_longest_mget_is_answered_when_its_keys_have_just_expired` shows it, and is expected to fail.
