# A repeat that was delayed for over 75 s ran as a new write

- Row: L4
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: one more command on a connection about twice a second while it writes; one more round trip for a write on a connection that has carried none for 25 s; a new command, `GIMBAL DEADLINE`

A proxy or a server was paused for more than 75 s while an attempt at a write lay in a buffer or a socket. When the attempt arrived, the
outcome of the other attempt had expired, so it ran again. An `INCR` counted twice, and an old `SET` overwrote a later one.

Only the client's own clock bounded its repeats, and only until they were queued. A server could not tell a late repeat from a new write.

Now every attempt has a deadline on the monotonic clock of the server that it goes to. `GIMBAL DEADLINE` returns that clock, and sets the
deadline for the connection's later writes. The client reads the clock on each connection, and computes a value that it will surely have
reached 2 s after the request's timeout, with 2% allowed for drift (`ServerClock`). The server checks it each time that the write would
run, so a write that was held is covered too, and answers `UNCERTAIN` when it is late. No wall clock takes part. A deadline as a wall time
in the name was rejected, because a client whose clock is ahead would bring the bug back, and one whose clock is behind could not write.

An older server answers the question for its clock with an error, and gets its writes without a deadline. It still gains something: a write
now waits in the client until the new connection has answered, and is dropped if its request has ended by then. An older client at a
newer server gains from [the rule that a paused server forgets nothing](bug-a-wall-clock-ended-outcomes.md).

The tests are the story `a-write-does-not-run-past-its-deadline`, `AMultiplexedWriteKeepsTheDeadlineThatItFollowed`,
`EveryAttemptAtAWriteHasADeadlineOnItsServersClock` and `AnOlderServerGetsWritesWithoutADeadlineButNoneThatHasEnded`. Each was seen to fail
with its part of the fix switched off.
