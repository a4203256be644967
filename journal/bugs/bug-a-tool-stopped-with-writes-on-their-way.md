# A tool that stopped at an error left writes on their way

- Row: L17
- State: fixed
- Found by: an independent model tester
- Cost: `import`, `restore` and `flush` take about 5 s longer to exit when a server's error stops them

`gimbal import --file` met `WRONGTYPE` at one server while its `SET` was on a slow way to another. It exited, a client's `SET` of that key was acknowledged, and then the import's arrived and replaced it.

The tools waited out their writes' deadline only when a connection failed. A round sends a batch to every owner, and at the first error that ends the work it returned, with the other batches unanswered.
It now first waits until the deadline of every link has passed.

`test_import_stops_at_an_error_only_after_the_deadline_of_its_other_writes` in `tests/test_late_writes.py` failed without the fix. The tester's script, with its queue of 1.5 s, passes with it.
A tool that is killed cannot wait, so its writes may still arrive for those 5 s.
