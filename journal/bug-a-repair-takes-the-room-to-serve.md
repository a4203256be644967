# A server may refuse writes for a repair that cannot end

- Row: none
- State: open
- Found by: the outside review of 3e19b13
- Cost: none

Seed 3005214 of `swarm-sigterm-memory` at 3e19b13, one of 11,000, found a tablet that answered `OOM` while a repair waited. It is undecided whether that is a bug.

Either the judge, `HasARightlyFullMember`, raised a false alarm, or a server that could finish its own fills [gave up its room to serve](reserving-room-for-copies.md), although the repair
as a whole could not end. The second would break the promise that such a repair leaves room for writes.

The run has not been examined, and the judge is unchanged. The seed passes now, but it stands for another run at any later commit, so that shows nothing. No test shows this.
