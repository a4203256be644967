# In a recovery a backup frees its copy although the other backup has none

- Row: none
- State: open
- Found by: an independent tester
- Cost: none

Three servers had one slot of 70% of their memory. After a power cut one backup came back with an empty disk. During `gimbal recover` the power failed again and the owner's disk was lost.
The third disk was sound, but its server had freed its copy to make room. `gimbal recover` refused, and after `gimbal accept-loss` the keys were gone.

Backups free their loaded copies in the order of the members, which takes it for granted that the later one has a copy. But holders are listed first.
`tests/known/scripts/backup_frees_its_copy_while_the_other_has_none.py` shows it. It is a race with the empty backup's fill.

One attempt had the coordinator list a backup that has loaded nothing before one that holds the slots. The script then passed, in one run, but two versions of a story passed without the change too, so nothing proved it.
It also leaves out larger clusters, where a server with other slots takes the emptied one's place. To put that one first could make two servers wait for each other's memory.
