# Reads of large values were refused in a move without a fault

- Row: P10
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: fewer bulk pulls are in flight while records are larger than the pulls; unmeasured

While values of 1 MB moved over a link of 200 Mbit/s, reads at the target got `TRYAGAIN`.

A priority pull was given up after 50 to 800 ms, and its answer was then thrown away, so the same megabyte was fetched again. And the bulk pulls did not yield: even the smallest window allowed four of them, and each brought a whole record.

An answer that comes late now counts, and teaches the patience. Each bulk pull in flight is taken to be as much over its size as the last one was.

The story is `a-late-answer-to-a-priority-pull-counts`.
