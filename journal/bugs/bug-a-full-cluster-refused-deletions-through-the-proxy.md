# A full cluster refused deletions that came through the proxy or the library

- Row: P6
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: at a full server a deletion can take two round trips, and is then `UNCERTAIN` if its reply is lost, where it would have been repeated

The library names every write, and the record of a deletion's outcome is larger than a small key with its value. Once a tablet's overdraft
was spent, `DEL` of a stored key got `OOM` through the proxy for 75 s, although it worked at the owner.

Counting the key and the header as freed would not be enough. An outcome takes 41 bytes or more and the smallest record 14, so deleting
small keys under names needs more memory than it frees, whatever the overdraft.

So when a deletion gets `OOM`, and no attempt at it may have been applied, the library sends it without its name. It still follows redirects
and `TRYAGAIN`, which say that nothing was applied. It makes no attempt beside one that is unanswered, and none after one whose outcome is
unknown, so the deletion is applied at most once. The same goes for a transaction with a deletion in it, or with a `SETV` or `DELV` under
the caller's own name, whose repeat needs no memory either. A name that the caller gave is never taken away, so a new deletion under such a
name can still get `OOM`.

`ADeletionWhoseNameFindsNoRoomGoesWithoutIt` and `AWriteWithoutItsNameFollowsNoAttemptThatMayHaveBeenApplied` were seen to fail without the fix.

An independent model tester then found that `FLUSHALL` through the proxy still stopped with `OOM` on a full cluster of small keys, however often it was repeated. Its steps, `SLOTFLUSH`, were not
counted as deletions. They are now, and `AStepOfAFlushWhoseNameFindsNoRoomGoesWithoutIt` failed without that.
