# The membership lease outlived a standstill

- Row: none
- State: fixed
- Found by: an independent model tester of a review's leads
- Cost: after a standstill of seconds, writes wait for a renewal too

Three of seven servers were frozen with their monotonic clocks, given up, and woke cut off. They renewed their promises among themselves, and served for what seemed to be left of their lease.

The time that the processor's counter has gained is now taken off the lease, and added to the age of what a shard has heard from a coordinator. Answers to earlier questions do not count.
Ending the lease outright would have stopped writes at every false alarm of a few milliseconds.

Test: the story `a-frozen-island-wakes-without-its-lease`.
