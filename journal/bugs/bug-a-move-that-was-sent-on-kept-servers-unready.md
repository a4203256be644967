# A move that was sent on to a second target kept restarted servers unready

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: while copies that share a machine are being parted, a move that would drop an unfinished copy from the third machine is refused

A capped move was sent on to another target. A server that was restarted then did not become ready for as long as the move lasted, although the status showed no copy missing and none sharing a machine.
[The rule of three machines](bug-copies-shared-a-machine-in-a-healthy-cluster.md) had brought this in. The first target had become a second donor, the map does not say which donors are complete, and `IsOnThreeMachines` then counted none.

It now counts all the donors of a move, as the status does. That alone made a tablet whose complete copies were on two machines pass for one on three, once an unfinished copy on a third had become a donor.
The status had that fault already. So a move that would bring it about is refused.

The tests are the two whose names begin with `AMoveThatIsSentOn` in `src/coordinator/tests/machines_test.cc`.
