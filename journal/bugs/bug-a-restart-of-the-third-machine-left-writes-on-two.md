# A restart of the third machine left new writes on two

- Row: 1, 99
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: on three machines, `gimbal restart` no longer takes a whole machine; nothing on the request path

Three machines had two servers each, and each was a zone. During `gimbal restart zone-1` the other two machines were killed, and then started with their disks.
All 24 tablets stayed unavailable, and after the recovery 239 to 338 of 3,096 to 4,161 acknowledged writes were gone. The restart of a machine's only server, among five servers, did the same.

**Cause.** `CheckMayBeAbsent` counted the servers that would be left, and not their machines. With two machines up, the stand-ins sat on those, and the restarted disks had only the state at the handover.

**Fix.** It refuses a restart that takes a machine away and leaves fewer than three, in a cluster that has three. Nothing could keep the promise in that restart but refusing every write until it ends.
Maintenance is still granted, since it counts as one of the two crashes, so it is the way to upgrade such a server.

An independent model tester of the first version found two faults in it:

- It refused only the step from three machines to two. After a machine's crash, a restart could leave one, whose crash lost 257 to 943 writes. That is refused too, and so is the same beside a SIGTERM, which a second tester found.
- SIGUSR2 was refused as well, and so acted as SIGTERM. The third machine came back empty, and the loss of the other two a second later took 123 to 136 of 200 old keys. That is worse than the bug, so SIGUSR2 is granted as before.

**Signals.** A signal cannot be refused, so SIGUSR2 to a third machine's last server still left new writes on two. If that machine was down, SIGUSR2 or SIGTERM to the second one's last server left them on one: the second tester lost 439 and 270 writes so, in one run each.
Such a server now [keeps its seats for as long as it runs](../keeping-the-third-machine.md). From its exit it counts as one of the two crashes, since the only other way is to refuse every write until it is back.

**Test.** `Absences.*` in `src/coordinator/tests/absence_test.cc`. The five tests of refusals failed before the fix. For signals, `tests/faults/test_stopped_machines.py`.
