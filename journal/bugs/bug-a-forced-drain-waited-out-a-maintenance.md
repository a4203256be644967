# A forced drain waited out a maintenance

- Row: 52, 125
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: not measured; nothing on the request path

After `gimbal maintenance s3` and a SIGTERM, `gimbal drain s3 --force` was accepted, but copied nothing and did not return. Twelve tablets stayed at two complete copies for the 15 s that were watched.

**Cause.** `Balancer::Drain` recorded the forced drain and left the server's planned absence, so its stand-ins went on waiting for it.

**Fix.** A forced drain of a server that is down or already draining ends the wait for it, by the same call as `gimbal maintenance --end`.

**Left as it is.** A server that was down when it was drained by force comes back `up` if it is started again, with or without a maintenance. It cannot be told from a replacement under the same name, which must not inherit the drain.

**Test.** `Absences.AForcedDrainEndsTheMaintenanceOfAServerThatIsDown` in `src/coordinator/tests/absence_test.cc`, which failed before the fix.
