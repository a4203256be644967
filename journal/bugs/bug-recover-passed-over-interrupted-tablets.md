# A second `gimbal recover` passed over tablets whose loss had not shown yet

- Row: none
- State: fixed
- Found by: the simulator
- Cost: a tablet whose interrupted recovery might have ended by itself begins it again

Seeds 15 and 85 of `swarm-of-recoveries` waited in vain for every tablet to settle. A server had failed during a recovery, and the command was run again.
Three tablets were called unavailable 0.7 s after that, and stayed so. The command would have exited with 1, and had to be run a third time.

Their deciders had lost the permission to skip a gap when the server went down. But a tablet is called unavailable only once every holder has refused one of its slots,
and these deciders, which had many other fills, took about five seconds to get that far. The command took only the tablets that were called unavailable.

The map already tells that a recovery is interrupted: no member is complete, and the permission has lapsed or the decider is gone. `gimbal recover` now takes those tablets too, if the disks suffice.
`gimbal accept-loss` has no such check, so it still takes only what the operator could see in the status. The scenario is unchanged.

The story `a-recovery-is-run-again-before-the-loss-shows` fails with `recover.passes_over_the_interrupted` planted.
