# Keys are deleted early if half of the clocks are wrong

- Row: J7
- State: open
- Found by: the journal, and then an independent model tester
- Cost: none

The wall clocks of two machines of three were 31 days ahead for 8 s, and keys with 30 days to live were deleted from all copies.

Take two runs. In one, two right clocks step a month ahead. In the other, all three were a month behind, and two are put right. Every clock reads the same in both, the monotonic ones too.
A key with an `EXPIREAT` inside that month must live in the first run, and be gone in the second. No server can do both. With two wrong among four, swap the halves for the second run.

That proves it for deadlines that are dates. A time to live could be counted on monotonic clocks alone, but only until the cluster is next shut down, and `EXPIRETIME` and backups give it as a date. We did not try that.

The expected failure is `tests/open/scripts/two_wrong_clocks_of_three_delete_keys.py`. See [the median clock](../the-median-clock.md).
