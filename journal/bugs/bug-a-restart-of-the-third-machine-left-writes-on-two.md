# A restart of the third machine left new writes on two

- Row: 1, 99
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: on three machines, `gimbal restart` no longer takes a whole machine; nothing on the request path

Three machines had two servers each, and each was a zone. During `gimbal restart zone-1` the other two machines were killed, and then started with their disks.
All 24 tablets stayed unavailable, and after the recovery 239 to 338 of 3,096 to 4,161 acknowledged writes were gone. The restart of a machine's only server, among five servers, did the same.

**Cause.** `CheckMayBeAbsent` counted the servers that would be left, and not their machines. With two machines up, the stand-ins sat on those, and the restarted disks had only the state at the handover.

**Fix.** It refuses a restart if the servers that are left are on fewer than three machines, and would not be with the named ones. Nothing could keep the promise in that restart but refusing every write until it ends.
Maintenance is still granted, since it counts as one of the two crashes, so it is the way to upgrade such a server. SIGUSR2 passes the same check, and a server that is refused leaves as on SIGTERM, which copies its data.

**Test.** `Absences.*` in `src/coordinator/tests/absence_test.cc`. The three tests of refusals failed before the fix.
