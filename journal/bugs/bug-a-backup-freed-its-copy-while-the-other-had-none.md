# In a recovery a backup frees its copy although the other backup has none

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: two backups without room, whose disks are too old for just the changes, both wait

Three servers had one slot of 70% of their memory. After a power cut one backup came back with an empty disk. During `gimbal recover` the power failed again and the owner's disk was lost.
The third disk was sound, but its server had freed its copy to make room. `gimbal recover` refused, and after `gimbal accept-loss` the keys were gone.

Backups free their loaded copies in the order of the members, which takes it for granted that the later one has a copy. But holders are listed first.

The coordinator now lists a backup that has loaded nothing at all before one that holds the slots. Such a backup has nothing to free, so it waits for nobody's turn.
`test_a_backup_with_an_empty_disk_has_the_first_turn_in_a_recovery` fails without that. The tester's script, which `tests/test_interrupted_recoveries.py` now has as a test, lost every key in 3 runs of 3 before, and none in 3 after, nor in 3 with five servers.
Two attempts at a story passed without the change too, since a story has ten servers and another one took the emptied one's place.

**What is left** is that case: a server with other slots becomes the new backup. To put it first could make two servers wait for each other's memory for good, so we did not. A recovery that rebuilds the map keeps its old order too.
`tests/test_interrupted_recoveries.py` now passes with the first. It is a race with the new backup's fill, which it lost in one run of three.

Another tester showed the fix's cost. If the blank server has too little memory for the slot, it never finishes, and the other backup keeps its loaded copy and waits. Nothing is lost, so we kept the fix.
`tests/test_interrupted_recoveries.py` now passes with that.

**Since [a recovery became one decision](../a-recovery-is-one-decision.md),** the turns are gone. A member frees a whole copy from its disk only when two others have saved theirs (`a-recovery-beside-an-empty-disk-leaves-each-slot-on-two`).
