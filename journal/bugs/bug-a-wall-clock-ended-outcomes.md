# One server's wrong wall clock made it forget `ONCE` outcomes

- Row: W4
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a new member of a tablet, or a server that has been restarted or paused, keeps outcomes for up to 75 s longer. The files have a new note, which older programs pass over; its cost was not measured

A backup's wall clock was two minutes ahead for 5 s. It erased every outcome, and when it later became the owner, a repeat after 6 s was
applied again. An owner whose clock was behind stored outcomes that had expired already, with the same result.

Each member hid and erased outcomes by its own wall clock alone. Now an outcome counts for as long as it is stored, and is erased only when
it has expired and is also old by `LogAges`. That notes each tablet's commit point every 3 s, and calls an entry old when it lies before the
note of 24 intervals ago. A pause counts as one interval, so a repeat that waits in a paused server's socket still finds its outcome.
With right clocks and no move, outcomes go after 75 s as before. No format changed.

The loader left out every outcome that had expired by the clock at the start, so a server that came back with a wrong clock forgot them
too. Our first remedy also loaded those that were written in the last 72 s of the stream, up to a 32nd of the memory for each shard. It still trusted the clock beyond
that amount, and when the clock was stepped ahead just before the stop. The limit could not simply go: an idle shard's stream ended long ago, and its last outcomes must not keep
a full server from starting.

Now the shard writes what `LogAges` says into its stream, also when it is idle. The loader finds the latest such note in the last two files, and applies the rule of a running
server: an outcome is left out only if it has expired and is old. So it loads what the shard held at the end, which fits. The first remedy remains for a stream whose last run has no
note, as one of an older program has none. The tests `OutcomesOnDisk` cover a stop and a crash.

The stories `a-backups-wall-clock-ends-no-outcome` and `an-owners-wall-clock-ends-no-outcome`, and the unit tests
`AnOutcomeIsForgottenWhenBothClocksSaySo` and `APausedShardForgetsNoOutcome`, were seen to fail with the old rules.

A tester saw by reading that a clock which is set back at the start made the loader take every outcome in the files, old ones too, which might not fit.
An old outcome is now also left out if it had expired when the stream ended. `ThoseThatWereForgottenAreNotLoadedThoughTheClockIsBehind` fails without that.

The loader's rules and their tests were later replaced by [the floor](../a-floor-under-forgotten-outcomes.md), with which a load reads no clock.
