# A cancelled move put two copies on one machine

- Row: none
- State: fixed
- Found by: reading the code
- Cost: none

A move with `--new-backups` was cancelled while its old owner was draining. That server could not have its seat back, so one of the new members stayed. `Destination` took the first, although it was on the machine
of an old backup. The tablet was on two machines until its copies were parted again.

Those that stay are now chosen first among the members that add a machine. The test is `ACancelKeepsCopiesApartIfADonorDrains` in `src/coordinator/tests/machines_test.cc`.
