# An import missed keys of a slot that left and came back

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: none

Only the owners before and after were compared. A primary that gains a slot takes a new configuration epoch, so now those are compared too. The test is `test_a_slot_that_left_and_came_back_is_a_failure`.
