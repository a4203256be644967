# p99 in a move can exceed 1.5 times its steady value

- Row: P1
- State: open
- Found by: the outside review of 3e19b13
- Cost: none

Under a stock client's auctions at half load, the review saw that in 8 of 12 default moves, with ratios of up to 2.85. With `--max-rate 30M` none of 8 moves missed,
and with `--copy-first` as well 4 of 8 did. That suggests that the default pace is too fast. A slower default has not been tried.

`tests/known/scripts/p99_rises_in_a_move.py` is a small version, on servers that are not pinned. In one run on a crowded machine, four of six moves
missed, with 1.72 to 2.32. So did one of six periods with no move, with 1.99, so that run alone proves little.
