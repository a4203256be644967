# Measuring a loss, and saving what lies above it

## The problem

`gimbal recover` exited with 0 on folders from 20 s before the cut, and 5,000 of 5,000 later writes were gone. Disks cannot show that they are old: one that hung looks like one whose power failed.
`gimbal accept-loss` kept whatever had survived, which left 970 of 2,000 pairs of keys torn.

## Notes in etcd

Each member adds how far its logs go to the load reports. A point becomes **due** once some member has outlived it by 1.8 s, and the due points go to etcd every 2 s, in 20 bytes for each tablet.
`gimbal recover` refuses a cut below them. So the notes are 2 to 5 s behind the log.

- **Keeping the last two notes by the clock**, as first planned, fails when the coordinator outlives the servers. Both notes then become the last commit point, which no disk has.
- **A query of its own** would have had exact intervals, for one more pair of messages. The reports suffice.
- **A recovery lowers the notes to its cuts**, and does not clear them. Cleared, they would let a second recovery take older disks than the first.
- **At first only owners reported.** One that was cut off just after a write left it unnoted for good, in 1 of 6,000 seeds.
- An idle backup has not heard that its epoch started. Its disk was at first refused for that, in 6 of 1,000 seeds.

**Notes do not replace every other check.** We meant to delete all three guesses about vanished epochs. But no coordinator may have been running, so one is left: an epoch after the cut, whose members are away or back without their files.
The notes also miss a cluster that was stopped, started, written and stopped again within 2 s. A test caught that, and disks of a clean stop that was not the last are refused by their epoch.

With no coordinator, disks that all hung together cannot be told from a power cut. The commands then say that the loss is unknown, and print the times.

## Salvage

A slot with a gap can keep the earlier state or the later writes, and neither is right for everyone. So the earlier state is served, and the later writes go to a file that `gimbal restore` reads.

- **The command reads them from the servers**, by `GIMBAL SALVAGE`. Through the coordinator it would need no second password, but gigabytes would pass the thread that decides failovers.
- **The coordinator refuses until the command repeats a fingerprint of those writes**, so a direct call of the admin API cannot drop them by oversight.
- **The file has one record for each key.** A restored record gets a new version, so a second, newer record of the key would be taken for older.
- **A large collection is put together from its leaves.** Its tree cannot be walked, since any page may have been rewritten in the gap. Saving only the changed elements would replace the served collection by a few.
  So each element comes from the newest page that has it, at or above the cut. If a page was split in the gap, replaced pages fill in, and an element that was deleted can come back.
