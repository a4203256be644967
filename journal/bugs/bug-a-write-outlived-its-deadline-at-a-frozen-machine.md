# A write outlived its deadline at a frozen machine

- Row: J30
- State: partly fixed
- Found by: [the design of the guards](../a-clock-that-stood-still.md), and shown by an independent model tester
- Cost: a false alarm brings the deadlines already given nearer by its length; one more load for each write with a deadline, not measured

The servers' machine was frozen with its clock during an import, which gave up and ended. At the thaw its writes ran, and overwrote one that was sent after its end. `GIMBAL DEADLINE` went by the clock that had stopped.

Shortening the deadlines that a server holds would miss those still in its sockets. So the clock that it tells, and judges deadlines by, now adds every standstill that the processor's counter has shown.
A clock that leaps forward is always safe for a deadline. The sum is shared by the shards, since requests pass between them. A flush's lease on another owner had the same mistake, and uses the same clock.

Where the counter stops too, the machine sees just what it would have seen with no freeze, so it cannot refuse the write. That is the limit of J20.

The stories are `a-writes-deadline-passes-in-a-standstill` and `a-flushs-deadline-passes-in-a-standstill`.

`tests/open/scripts/write_outlives_its_deadline_where_the_counter_stops.py` shows what is left. It traps `RDTSC`, so that the counter stops with the clocks.
