# An import waited at every removal

- Row: none
- State: fixed
- Found by: an independent model tester of the fixes
- Cost: writes of other slots among the next 1,024 commands may run before a removal

[The wait of a removal](bug-an-import-went-past-a-failed-command.md) stopped the whole import for a round. 10,000 times `HSET user`, `SET index`, `EXPIRE user` took 15 to 18 s, where 0.2.0 took 3 s. This was never released.

Now only the removal is held back. Writes go on until one needs a slot that is held, and then all the removals share one wait. After a failure, those before the failed command still run.
In three runs on a busy machine that file took 1.9 to 2.2 s, against 1.5 to 2.1 s with 0.2.0.
`EXPIRE` was not exempted, since it too ends what may be the only copy.

A file that follows each such removal closely with a write of its slot, as `DEL user`, `SET index`, `HSET user`, still takes a round for each: every `DEL` waits for an `HSET` that waits for the `DEL` before.
The test is `test_the_removals_of_an_import_share_one_wait_for_the_writes_before_them`.
