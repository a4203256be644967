# A deletion that was acknowledged in a recovery seemed to be lost

- Row: none
- State: refuted
- Found by: the simulator
- Cost: none

At 166ff87, seed 9 of `swarm-of-power-cuts` had a `DEL` acknowledged during a recovery, 1.12 s before the next loss of power, and the key came back. Seed 1061 later lost a `SET` that was 1.7 s old in the same way.

The writes were really on no disk, but all three disks said so. A simulated disk may have only 256 KiB waiting, where a real one may have 64 MiB. The thousands of empty copies that a recovery starts overran that,
so in seed 9 each member stopped logging 0.45 s before the deletion, and raised its alarm. With 9 MB to sweep again, none had come to that slot when the power went, and no alarm had ended in between.
`docs/promises.md` bounds the loss to a second only if one of the disks had no alarm. The swarm's judge took every disk for healthy.

Nothing in the server has changed. The judge now excuses a write that is older than a second only if every member's disk had an alarm, without a break, from when the write was seen until the cut.
That excuses less than the promise does. Seed 9 at 166ff87 takes the same course as before, and passes.
It is blind where the old judge was right by luck: with the writes to unfinished copies left out of the log by hand, the old judge failed seeds 14, 15, 21 and 40, and the new one all of those but 14.

The judge now relies on the alarm, so `story/an-alarm-lasts-until-a-recoverys-writes-are-saved` tests that. It deletes keys in such a recovery, and cuts the power once a second has passed and one alarm has ended.
With the alarm for catching up taken out by hand, deleted keys came back in each of four seeds.

We did not give the simulated disks a larger backlog instead, since the swarm would then no longer cut the power while disks catch up.

A model reviewer agreed that the old judge asked more than the promise, and that the new one asks as much, once it also looks at the alarms just before a cut, which it now does.
It has since been made stricter: it excuses no alarm until some disk in the run has really overrun its backlog.

`swarm-of-power-cuts-strict` now runs beside it, on the same twelve seeds, with the backlog of a real disk and the old judge, which excuses nothing. The change by hand above was not tried against it.
