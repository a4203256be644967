# A rebalance under load outlasted a minute

- Row: 50, 52
- State: open
- Found by: the check from outside at 81fa3b0f, run by an independent model tester
- Cost: none

In the scenario `balancer` with seed 868058, `gimbal rebalance` still said "25 moves to go" when the check ended it after 60 s. Its target had been cut off briefly, a coordinator had taken over, and the CPUs were 83% busy. No answer was wrong.

It was not stuck: two to five steps were running throughout, and the later ones evened out load. The count of moves did not fall. We did not find out why; the takeover may have begun the 30 s of load measurement anew.

That seed and the next two then passed on half of the machine, with this program and with 7edf466d. That replaces nothing, and does not say whether the bug is new. No fix was tried, and no test shows it.
