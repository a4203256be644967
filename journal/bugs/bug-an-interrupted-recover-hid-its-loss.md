# An interrupted `gimbal recover` hid its loss

- Row: none
- State: fixed
- Found by: an independent model tester of the core with disks
- Cost: none

A power cut lost an acknowledged write. A second cut came while `gimbal recover` waited for third copies, and it exited with only "some slots are unavailable again". The next run called the slots whole as of a time after the lost write, which was true only of the second cut.

The command had the first cuts and dropped them with the error. It now prints them with any error, and when it is interrupted. One that gets SIGKILL, or whose answer is lost, still tells nothing.

Test: `test_a_recovery_that_is_cut_short_tells_what_it_gave_up`.
