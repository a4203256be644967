# `gimbal check` passed an outage of 4.5 s of a narrow tablet

- Row: J34
- State: partly fixed
- Found by: an independent model tester
- Cost: probes begin about a second sooner

A tablet of 64 slots took no write for 4.5 s, and the check reported 0.2 s. The meter of a single slot had been tested with instant refusals. But a
server holds a request for 1.4 s first, and probes begin only after that, which the meter took for a gap. The requests of the last 1.4 s are served late, and did not count.

The existing meters are unchanged, and a third is added. It follows the requests for one slot that one reachable server refused, or held for 300 ms or more.
It needs ten of them, with no pause of over 300 ms in which none was waiting, and with none served by any server meanwhile. It measures from the first one's sending to the last one's, so it errs on the short side:
the same outage is now reported as 3.8 s.

A narrow tablet without a hot key could still be out for about 3.5 s before ten requests showed it, since probes began only at the first refusal. They now begin once a request has waited for 100 ms.
`Workload.ProbesShowAnOutageThatOneHeldRequestMet` has an outage of 2.5 s, which is measured as 2.2 s. An outage counts from the first request that meets it, as it does for any client.

`JudgeTest.ANarrowOutageIsMeasuredThoughItsRequestsAreHeld` fails without the fix. It also checks that no outage from 0.1 to 6 s is reported as longer than it was.

`tests/open/scripts/check_passes_a_narrow_outage_of_over_2_s.py` shows what is left: an outage of 2.2 s passes.
