# A wrong clock and a broken link ended a lock early

- Row: none
- State: fixed
- Found by: an independent model tester of the promises
- Cost: while only an old or slow reading agrees with a server, its keys can live longer by their difference; taking the time has a few more steps, not measured

One of four machines was an hour ahead, and lost its link to a server outside the tablet. A lock of 4.6 s then ended 88 ms early.

A wrong clock was clamped to the loosest of its peers' bounds, and the bounds of the unheard peer grew by 2% of the time. A clock that was behind set short deadlines in the same way.
The vote is now also counted as if each reading were as narrow as the narrowest. A clock outside the loose bounds is clamped to those narrow ones. One between the two may be right, so deadlines are set by the later time and judged by the earlier.

Using only the narrow bounds would let a fresh wrong peer pull a right clock back, while the right peers are unheard.
The two times part only beyond 10 ms, or a sound cluster across zones would have two. So a clock that is wrong by less than the loose bounds can still gain those 10 ms.

The stories `a-clock-that-is-ahead-gains-nothing-from-a-broken-link` and `a-clock-that-is-behind-gains-nothing-from-a-broken-link` show it.
