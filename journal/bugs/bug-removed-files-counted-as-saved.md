# Files that somebody had removed counted as saved

- Row: none
- State: fixed
- Found by: an independent model tester of disks
- Cost: up to nine `stat` calls for each sync, on the disk's thread; not measured

A clean-up job removed the `*.log` files of running servers. No alarm came, `WAITAOF` counted three disks and `gimbal shutdown` said "Saved". At the next start all keys were gone. Writes to an unlinked file succeed.

After each sync, and while idle, the scribe now looks for its newest file and eight others in turn; during a stop, for all. A missing one is a failed write, so the alarm is raised and every copy is saved again from memory.
Listing the folder would cost too much for each `WAITAOF`, and fails when descriptors run out.

Tests: the stories `removed-files-are-written-again` and `a-shutdown-makes-up-for-removed-files`.
