# An interrupted acceptance of a loss is noticed late

- Row: none
- State: fixed
- Found by: `swarm-of-losses`, with the fresh seed 7004058
- Cost: none

A loss was accepted, and further faults interrupted that, so the operator had to accept it again. The swarm did so 4 s later. Slots 0-99 were called unavailable only after 5.7 s, so the second command passed them over, and they stayed unavailable. No further data was lost.

A tablet is called unavailable once every holder has refused one of its slots. No client asked for these, and their fill began to pull only after about five seconds of asking for its size.

`gimbal recover` takes such interrupted tablets in at once. We did not give `gimbal accept-loss` the same rule: it goes on without absent servers, and could then give up writes in slots that the operator was never shown as unavailable.
The seed is run as `sim.known.an-interrupted-acceptance`, and is expected to fail.
Seed 7008025 of `swarm-of-recoveries` fails in the same way: the status showed an interrupted recovery's tablet as unavailable 4.5 s after the last fault, and the swarm looks after 4 s.

**Since [a recovery became one decision](../a-recovery-is-one-decision.md),** both commands now take in a tablet that may be lost. That gives up nothing unless it is, and `--dry-run` shows it.
