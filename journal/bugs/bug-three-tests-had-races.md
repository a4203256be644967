# Three tests had races of their own

- Row: none
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

`test_an_idle_range_passes_ownership_first_and_says_why` waited for two quiet seconds in `/v1/latency`. That list lacks the current second, so the quiet seconds before the test's load could satisfy it at once,
and the move then rightly found the range busy. It now counts only seconds that began after the load.

`test_a_late_key_is_a_tryagain_element_and_never_nil` paused a tablet's three members one by one, and waited for each. On a slow machine the last could take over from the first. It now signals all three before it waits.

`FreedPagesAreKeptUntilAnotherShardNeedsTheBudget` compares resident sizes, and the heap that earlier tests had freed could be given back in between. It now trims the heap first. That cause is likely, but was not confirmed.

No assertion, limit or workload changed.
