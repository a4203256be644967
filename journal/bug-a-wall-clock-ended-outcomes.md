# One server's wrong wall clock made it forget `ONCE` outcomes

- Row: W4
- State: fixed
- Cost: a new member of a tablet, or a server that has been restarted or paused, keeps outcomes for up to 75 s longer

A backup's wall clock was two minutes ahead for 5 s. It erased every outcome, and when it later became the owner, a repeat after 6 s was
applied again. An owner whose clock was behind stored outcomes that had expired already, with the same result.

Each member hid and erased outcomes by its own wall clock alone. Now an outcome counts for as long as it is stored, and is erased only when
it has expired and is also old by `LogAges`. That notes each tablet's commit point every 3 s, and calls an entry old when it lies before the
note of 24 intervals ago. A pause counts as one interval, so a repeat that waits in a paused server's socket still finds its outcome.
With right clocks and no move, outcomes go after 75 s as before. No format changed.

The stories `a-backups-wall-clock-ends-no-outcome` and `an-owners-wall-clock-ends-no-outcome`, and the unit tests
`AnOutcomeIsForgottenWhenBothClocksSaySo` and `APausedShardForgetsNoOutcome`, were seen to fail with the old rules.
