# Leaving is an early repair

**The problem.** SIGTERM used to seal and exit. To clients that is a crash: 200 ms to suspect it, and the rest of its 420 ms promises
to wait out, once for each server of a rolling restart.

**Options.** None but the last was built.

- *Drain, then exit.* Never fewer than three copies, but it takes as long as copying the server at a move's gentle pace, far beyond
  the 30 s that supervisors allow. It remains what `gimbal drain` is for.
- *Hand over only ownership, and keep the seat for the restart.* No copying; but a write needs every member, so the tablets that it
  backs up would stop until it was back.
- *Propose the repair that its death would cause, while it can still answer the seal.* The handover is a move's, two round trips, and
  its time does not depend on the data. It needed one flag in the report and one rule in `Repair`.

The server reads from the map when it may go: when it is a member of nothing, each successor epoch has started, and two complete
copies are staying. The last condition is for servers that are signalled together, which would otherwise hand a tablet to newcomers
and take all its donors away.

That rule had a timeout, and lost data; [a later entry](leaving-with-no-copy-needed.md) replaces it.

**What it costs.** The server's share is copied twice, away and back, and redundancy is down by one meanwhile.

**A coordinator** resigns by one more write of the head. A standby that has itself only just started still waits its 500 ms, or it
would judge servers that it has not had time to hear.

**Formats.** Only one exists, so the tests link the same program with higher numbers. That exercises the handshake, the refusals and
the head in etcd for real; that unknown messages and added fields are passed over is tested with hand-made frames. It cannot show that a
future format keeps the rules.

Nor did the first change keep them. `Report` gained `scanned` (5fb6dd2), the test of formats failed as it should, and format 1 was simply recorded anew.
Giving the field format 2 showed that the rule could not have been kept: a reader passed over a field that it did not know, but refused a message
that lacked one, so a new coordinator would have heard no old server. A struct now says how many of its last fields may be missing. The alternative, to
let any message end early, would take a truncated one for whole. A test compares each format with the one before, and the rolling test passed
against the real format 1 of 911733a.

**Measured.** Two runs of the rolling upgrade's test without TLS (five servers, 20,000 keys, 3,000 requests a second, load average
over 40 on 32 CPUs): no request failed, and the slowest took 69 ms and 40 ms. In the second run the generator's control period had one of 37 ms.
