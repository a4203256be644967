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
The unit at first sent it by default. We took that back: `systemctl restart` has always kept the 2 s after two crashes, and this does not.

## Measured

`./dev bench comeback --size 200M --rate 20000`, one run each on a shared machine: six servers with disks, under Zipf auctions. No request failed.

| event | copied, over what the server held | seconds until healthy |
|---|---|---|
| SIGTERM, a start and a rebalance, as before | 2.03 | 8.0 |
| `gimbal restart` | 0.004 | 6.4, of which 5 redirect clients |
| maintenance, away for 10 s | 0.010 | 16.6 |
| a tenth of its CPU for 6 s | 0.011 | 21.9 |
| a pause of 1.5 s | 0.001 | 2.0 |
| SIGKILL and a start at once | 0.38 | 0.8 |

The crash misses the aim of a tenth at this size. Its repair runs until the new process says that it is loading, and over loopback that moment was enough for 77 MB.
With 335 MB and the balancer on, `gimbal restart` copied 1 MB. Six crashes copied 0.03, 0.06, 0.09, 0.13, 0.28 and 1.00 of it. In the last the server took 4.7 s to be ready, and we did not find out why.
With a start 0.5 s after the crash, ten crashes on loopback copied 0.54 to 0.97, and each server was ready within 1.3 s. So now [a successor is waited for](a-successor-is-waited-for.md).
