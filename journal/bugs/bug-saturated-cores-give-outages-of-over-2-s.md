# On saturated cores the check sees outages of over 2 s with no fault near

- Row: none
- State: open
- Found by: the check from outside
- Cost: none

At 8402508 the check's probe went 2.04 to 3.28 s without an answer in six runs, either 7 to 11 s after the last fault or with none at all. The check at ecad9b7 had seen the same.
The cores were 87 to 89% busy, and the host took 8 to 21% of their time. Three of the six fell in the same seconds.

The probe gives up after 0.25 s, so its figure is an upper bound. Where other clients wrote to the same range, their longest gaps were 0.1 to 1.2 s. In some of these runs the probe's own process stalled.
The proxy also gave up one `INCR` in each of two runs after 1.8 s, once behind a refusal for overload, and once among three short silences.

We have not established how much of this is the servers'. No fix was tried. The scenarios `move`, `brim` and `fills-up` of `tools/promises` showed it beside seven other runs at once.
`tests/known/test_crowding.py::test_the_outside_check_sees_no_outage_on_one_core` shows it with the servers and the clients all on one core. With only the servers on one core, beside 30 busy loops, the longest gap was 0.16 s.

In `brim` and `fills-up`, one cause is that [a nearly full tablet admits about one write per round trip](bug-writes-queue-for-claims-near-the-memory-limit.md).
