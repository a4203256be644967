# Servers that held mostly `ONCE` outcomes did not start after a clean stop

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a load looks at each record of an image once more, which was not measured. A server whose wall clock is ahead both when it stops and when it starts now forgets outcomes early from images too, beyond a 32nd of its memory for each shard.

A steady load kept 230 of 256 MiB in outcomes, with no refusal. After `gimbal local down`, all three servers exited with "does not fit in --memory".

The erasure of an outcome is not logged. The loader left expired outcomes out of entries but not out of images, so those of a copy's first image were loaded beside all the newer ones.

It now leaves out an image's outcomes that had expired both by the stream's last block and by the clock at the start. From images of the last 72 s it still loads a 32nd of the memory
of them, in case [the clock is wrong](bug-a-wall-clock-ended-outcomes.md). The unit test `AnImagesOnceRecordsThatExpiredBeforeTheEndTakeLittleMemory` shows it.

The loader's rules and their tests were later replaced by [the floor](../a-floor-under-forgotten-outcomes.md), with which a load reads no clock.
