# A very slow clock holds requests for too long

- Row: none
- State: open
- Found by: the check from outside, `clock-rates-wild` with seed 62327
- Cost: none

A server whose monotonic clock ran at 0.3 of the true rate was cut off, and 56 requests had no answer within 2 s. A second run had 46, and no outage over 1.2 s.

A request is held for 1.5 s by that clock, which is then 5 s. `tests/open/scripts/slow_clock_holds_a_request_for_5_s.py` reads 5.1 s, and 1.5 s with a true clock. So any rate under 0.75 misses the 2 s.

No fix was tried. The processor's counter cannot show it for long, since `StandstillWatch` learns the counter's rate from that same clock. Left to try: ending a hold by the wall clock too.
