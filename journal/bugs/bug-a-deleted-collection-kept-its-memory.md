# A deleted collection kept its memory beside a busy backup

- Row: none
- State: fixed
- Found by: an independent model tester of data types
- Cost: not measured

While a client made reads of 20 ms at a backup, over 400 MiB of a list of 500 were still used 20 s after its deletion.

Once 256 of its entries were uncommitted, the owner left the slot until its next round, three seconds later. [The fix for purges](bug-a-purge-took-all-of-the-log.md) mended this too, since both are reviews: they now go on at the next commit.

The test is `FieldsTest.APurgeThatHasTakenItsShareOfTheLogGoesOnAtTheNextCommit`.
