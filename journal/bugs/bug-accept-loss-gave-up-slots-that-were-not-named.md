# accept-loss gave up slots that were not named

- Row: none
- State: fixed
- Found by: an independent model tester of disks
- Cost: a range must have all of each unavailable tablet that it touches

`gimbal accept-loss 0-0` emptied slots 0 to 584, since the order took every tablet that overlapped its range. The coordinator now refuses a range that cuts a lost tablet, and names the tablet's bounds.
Splitting the tablet was not tried: that needs a new epoch of members that are away. The test is `test_no_slot_is_given_up_that_was_not_named`.
