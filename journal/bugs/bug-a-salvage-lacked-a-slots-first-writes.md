# A salvage lacked a slot's first writes

- Row: none
- State: fixed
- Found by: the simulator; it was mended in [the refused feature work](../the-refused-feature-work.md)
- Cost: none

This was known issue D11. After three losses in a row, the only copy was from before the second recovery. It had no commit point, and one pending entry, which `gimbal accept-loss` neither served nor salvaged.

`Copy::LimitTo` keeps a void copy's pending entries for the salvage. But this one was not void, since 0 is not above a shrunk void's 0. Now it is.

`a-salvage-has-a-first-write-from-before-an-earlier-recovery` failed before the fix, with three seeds of three. A first story withheld only the news of commits, and passed with the bug; it must withhold the acknowledgements.
