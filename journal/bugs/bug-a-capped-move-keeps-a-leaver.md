# A capped move keeps a server that was told to stop

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

A server got SIGTERM during a move with `--through-backups` and a low `--max-rate`, and had not exited after 60 s. No data was at risk.

The tablets for which it is a donor lose their cap, and were copied. But the tablets of one move are handed over together (`Moves::HeldBack`), and another of them kept its cap.
To lift the cap of the whole move, or not to hold such tablets back, should mend it. We had no time to try either. `tests/known/test_operations.py::test_a_donor_in_a_capped_move_of_two_tablets_exits_on_sigterm` shows it, and is expected to fail.

**Fixed** by [one kind of operation](../one-kind-of-operation.md): no cap, pause or other tablet holds back a tablet that a drain or a departure waits for. The test is now in `tests/test_waves.py`.
