# A test of freed pages ran ahead of the pager

- Row: none
- State: fixed
- Found by: CI
- Cost: none

`StoreTest.FreedPagesAreKeptUntilAnotherShardNeedsTheBudget` failed once, at low priority on a crowded machine.

The pager keeps only pages that it has seen in use, so the test must wait for it before it frees them. It took a yes from `Warm()` for that, but `Warm()` also says yes after the pager has not run for 100 ms.
The test now waits until the reserve is really resident. What it then demands is unchanged.

With the pager's start put off by 400 ms, the old test failed ten times of ten, and the new one passed ten times of ten.
