# One server's wrong wall clock made it forget `ONCE` outcomes

- Row: W4
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: a new member of a tablet, or a server that has been restarted or paused, keeps outcomes for up to 75 s longer

A backup's wall clock was two minutes ahead for 5 s. It erased every outcome, and when it later became the owner, a repeat after 6 s was
applied again. An owner whose clock was behind stored outcomes that had expired already, with the same result.

Each member hid and erased outcomes by its own wall clock alone. Now an outcome counts for as long as it is stored, and is erased only when
it has expired and is also old by `LogAges`. That notes each tablet's commit point every 3 s, and calls an entry old when it lies before the
note of 24 intervals ago. A pause counts as one interval, so a repeat that waits in a paused server's socket still finds its outcome.
With right clocks and no move, outcomes go after 75 s as before. No format changed.

The loader left out every outcome that had expired by the clock at the start, so a server that came back with a wrong clock forgot them
too. It now also loads those that were written in the last 72 s of the stream, which the server held when it stopped. For that it reads
the last two files twice. Each shard loads at most a 32nd of the memory in this way, because one whose stream ended long ago must not keep
a full server from starting. Beyond that amount the loader still trusts the wall clock. It does so too for a clock that was stepped ahead
in the last minute before the stop and is still ahead. `OnceRecordsThatHaveExpiredAreNotLoaded` now tests a stream that has
just ended too, and was seen to fail without this.

The stories `a-backups-wall-clock-ends-no-outcome` and `an-owners-wall-clock-ends-no-outcome`, and the unit tests
`AnOutcomeIsForgottenWhenBothClocksSaySo` and `APausedShardForgetsNoOutcome`, were seen to fail with the old rules.
