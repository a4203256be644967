# An import missed a node that its seed had not heard of

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: none

The layout came from the seed alone, so a seed that was cut off before the cluster grew hid a node, and the exit code was 0. Now each primary's own line of `CLUSTER NODES` must have exactly the slots that the layout gives it.
The test is `test_a_layout_that_a_primary_does_not_confirm_is_refused`.
