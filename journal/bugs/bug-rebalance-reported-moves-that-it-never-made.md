# `gimbal rebalance` reported moves that it never made

- Row: none
- State: fixed
- Found by: an independent model tester of moves
- Cost: One more request for the status.

Beside a paused drain it listed 24 moves, made none, and exited with 0.

It printed its first plan, and took 100 rounds in which nothing moved for success. It now lists the difference between the tablets before and after, counts only rounds that changed one, and fails if none has changed for 10 s.
After 100 real rounds it still succeeds, since shifting load may always leave something to gain, but says how many moves are left. `test_a_rebalance_fails_if_its_moves_never_begin` shows it.
