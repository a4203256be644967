# With `--allow-clusterdown`, `gimbal check` called keys durable that it could not read

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

Every server was killed and had no disk. No key was read back, and the check said "durable kept" and exited with 0. With that flag it passed over a key whose last reading got `CLUSTERDOWN`.

It now counts those keys, and reports them as not judged. If it could read no key back, it exits with 1. `JudgeTest.KeyInALostSlotIsNotCalledDurable` shows the report.
