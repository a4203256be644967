# `gimbal recover` refused to go on after a server had failed in it

- Row: H23
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

When a server failed during a recovery, running the command again was refused for good: "the disks have only old or partial copies". Only `accept-loss` worked.

The check wanted a loaded copy of every slot. But a slot that has been recovered is a member's copy, and no longer listed as loaded.

During a recovery, as many slots may now lack a loaded copy as one live member has completed. Members report only how many those are, and not which. So if a disk
is also lost in mid-recovery, the count can hide a slot that no other disk had, and the command goes on with what is left of it.

`story/an-interrupted-recovery-is-run-again` fails with `recover.cannot_resume` planted. `swarm-of-recoveries` interrupts recoveries with faults and moves, and demands that the command never refuses.

**The suspected remainder (J14) is refuted.** Since [the redesign](../a-recovery-is-one-decision.md) no count is used: every recovery surveys each slot's copies afresh.
In `a-repeated-recovery-misses-a-disk-that-was-lost-in-the-first` the only disk with the last write is lost before anyone has pulled it. The second `gimbal recover` refused in 10 of 10 seeds.
