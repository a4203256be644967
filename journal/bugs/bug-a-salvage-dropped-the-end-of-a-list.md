# A salvage dropped the end of a list

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: jobs whose pops were all lost come back, as other lost deletions do

If an older source had more elements at an end of a list than the newest branch counted there, the excess was taken for pops. Ten `LREM`s since the disk's state so cost the last ten elements.
The guess was made when the salvage was written, so a backup that had the exact list could not mend it.

It is now made only at the restore, after every file. And it needs evidence: the newest copy has freed a page that no older copy places elsewhere.
One guess remains. If `LREM`s were lost that no backup has, and a freed page may have been in the same hole, the excess is still taken from the end. Without that, a queue would get its popped jobs back from every backup, which has no numbers of pages.
The test is `ElementsThatLeftFromInsideAListCostItNoneAtItsEnd`.
