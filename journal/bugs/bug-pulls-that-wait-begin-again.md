# Pulls that waited in a queue began their slots again, for ever

- Row: H5
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a slot that was begun at a donor which is cut off, but not down, waits about 1 s instead of 0.3 s before it goes to another; the effect on the speed of moves is unmeasured

A move from overloaded servers, and a repair over a link with fair queueing, sent data all the time and completed next to nothing.

The probes did not see the queue in which the pulls stood, so the windows grew until a pull waited for over 300 ms. It was then given up, and its cursor with it. Any chunk that came in time set the patience back to those 300 ms.

A timeout now keeps the cursor while the donor shows signs of life. The patience is kept for each donor, and follows the waits of its pulls (`PullPatience`). And pulls that wait for over 250 ms lower a ceiling on the window, so that the queue stays
shorter than the longest patience however many shards share it.

The stories are `pulls-that-wait-long-keep-their-progress` and `a-lost-chunk-costs-only-itself`.

Afterwards the review's move sent 622 MB for 613 MB and ended under the load, and its repair sent 269 MB for 262 MB in 14 s. A first version doubled the patience for each of the pulls that had been sent together, and so went from 0.3 to 5 s at once; `a-slow-server-is-not-ejected-while-it-fills` found that.
