# `gimbal check` skipped keys and said "durable"

- Row: W20
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

With one tablet lost and `--allow-clusterdown`, the check missed hundreds of lost keys in the sound tablets, and exited with 0.

There were two causes. In the last reading the workload put retries before first attempts, so the keys of the lost tablet took all the time
until the recorder gave up. And the judge passed a written key that nobody had tried to read.

Now every key is tried once before any is tried again, and a written key with no attempt breaks `durable`. The simulator's histories are judged
by the same rule. `Workload.KeysThatAreLostDoNotKeepOthersFromBeingReadBack` and `JudgeTest.WrittenKeyThatNobodyTriedToReadBack` fail without the two parts.

The review's script can no longer finish its set-up, since its `SCAN` of a node with a lost tablet now gets `CLUSTERDOWN`. With the keys listed by `SLOTDUMP` instead, 8,718 were deleted at f372464; the check found 8,717 lost, and exited with 1.
