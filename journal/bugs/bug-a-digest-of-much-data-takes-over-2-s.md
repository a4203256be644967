# A digest of much data takes over 2 s

- Row: none
- State: open
- Found by: a review of the documented limits
- Cost: none

`GIMBAL DIGEST 0 16383` took 0.4 s at a server with 5 million small keys, and 5.6 s with 48 million, on a busy machine. Every request should be answered or refused within 2 s.

It reads eight records a turn, so that it holds nobody up, and is exempt from the limit on a request's time. No fix was tried. A refusal would break the documented way to compare copies, so it needs a cursor.

Expected failure: `tests/open/scripts/digest_of_much_data_takes_over_2_s.py`.
