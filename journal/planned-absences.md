# Planned absences

**Problem.** A restart by SIGTERM copied twice the server's data, all out and all back, though its own disk had nearly all of it. For sixty servers of 33 GB that extrapolated to 9 to 21 hours.

**Decision.** The map says of a server that its absence is planned, and until when. It then leaves its seats to [stand-ins](stand-ins.md), exits without waiting for a copy, and comes back as any absentee does.
There are two kinds, which differ in what keeps its copy.

| option for a restart | |
|---|---|
| The old process stays a donor beside its successor | Not built. It alone keeps every tablet serving through two more crashes. But the two need other ports, which firewalls and containers would have to allow, and the data fits twice only if it passes over slot by slot. |
| The old process leaves its state in shared memory | Not built. It would make a restart cheap without a disk too, and needs a loader that frees what it has read. |
| **The disk keeps its exact last state** | Chosen. A clean stop and its heir existed already. Without a working disk the server hands its copies over first, so the restart is never one of the two crashes. |

The price is time, not data: if both of a tablet's other servers crash while this one loads, the tablet waits for it. A plain SIGTERM never waits so, and stays as it was.

`gimbal restart` makes the process run its program again, in place of exiting, so it needs no supervisor and works alike under any. systemd cannot be told to do that, but sends another signal for a restart than for a stop.
