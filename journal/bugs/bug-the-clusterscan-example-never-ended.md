# The example of CLUSTERSCAN never ended

- Row: none
- State: fixed
- Found by: an independent model tester of stock libraries
- Cost: none

It compared the cursor with `"0"`, and redis-py gives bytes by default. The example now makes its client, with `decode_responses`. `test_the_documented_clusterscan_lists_each_key_once` runs it from the page.
