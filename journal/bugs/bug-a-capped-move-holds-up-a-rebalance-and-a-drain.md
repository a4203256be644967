# A capped move holds up a rebalance and a drain

- Row: P25
- State: fixed
- Found by: an independent model tester
- Cost: one more request to the coordinator for each round of a rebalance

Beside one move with a low `--max-rate`, `gimbal rebalance` made its own moves in seconds, and then did not return until the capped one had ended. It waited for every tablet that was moving.
It now passes over those in a capped move that was running when the round began. `test_a_rebalance_does_not_wait_for_a_capped_move` fails without that, and the tester's script passes.

**What is left:** a drain of a server that has a copy of the slots in such a move waits for it, since the balancer plans only for tablets at rest. No data is at risk.
To lift the cap, as a SIGTERM at a donor does, would override the operator's own order, so we did not. `tests/known/test_operations.py::test_a_drain_does_not_wait_for_a_capped_move` shows it, and is expected to fail.
By reading, `gimbal recover` also waits for a capped move that it has resumed, and a rebalance for what goes on of a capped move that a fault has overtaken.

**Fixed** by [one kind of operation](../one-kind-of-operation.md): no cap, pause or other tablet holds back a tablet that a drain or a departure waits for. The test is now in `tests/test_waves.py`.

**The suspicion about `gimbal recover` (J58) is refuted.** In `a-recovery-does-not-wait-for-a-capped-move` the power fails in a move whose cap would take 200 s. The tablet had three complete copies within 5 s of the recovery, in 10 of 10 seeds.
