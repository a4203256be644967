# A stalled source made an import end keys early

- Row: none
- State: fixed
- Found by: an independent model tester of disks and tools
- Cost: one more round trip for each 200 keys, and more beyond a distance of 100 ms; not measured

The source stood still for 3 s as the import asked for times to live. The answers were added to the time of asking, so 200 keys ended 3 s early, and a live lease was not stored.

An answer is of some moment between the question and the reply. `AskPromptly` times that span, and asks again if it was over 100 ms. It allows more with each try, so that a far source can be read, and fails after ten.
Times to live now have a round of their own, so that neither values nor storing count. Fields, and the reading of the target's clock, had the same mistake and go the same way.
`PEXPIRETIME` needs Redis 7, and `TIME` is not among a reader's usual rights.

The test is `test_a_stall_of_the_source_ends_nothing_early`.
