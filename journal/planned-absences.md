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

## The rules in 0.4.0

### Restarts and maintenance

| to | do | what is copied |
|---|---|---|
| restart or upgrade it | `gimbal restart s3` | the writes that it missed, since it [keeps its memory](keeping-memory.md#kept-memory) |
| reboot its machine | `gimbal maintenance s3`, and then stop it | the writes that it missed; without a `--data-dir`, its data once |
| stop it for longer | SIGTERM | its data, and as much again if it returns |

In the first two, [stand-ins](stand-ins.md#when-a-server-comes-back) take its seats, and it gets them back when it has started. Both commands also take a zone, and are refused if a tablet would miss two servers; one that is down counts until its copy has been made again.
A restart is also refused if it would take away a machine and leave fewer than three, in a cluster that has three: the crash of those that are left would lose their new writes. So on three machines, restart a machine's servers one at a time, and use `gimbal maintenance` for a whole machine or its only server.

After `gimbal restart` the server runs its program anew under the same process id. SIGUSR2 begins the same restart, but the server then exits; the package's `systemctl restart` sends that. If the restart is refused, SIGUSR2 acts as SIGTERM. To the last server of [one of three machines](keeping-the-third-machine.md#stopping-a-machine-of-three), it counts as a crash.
If it is not back in 30 to 60 s, and 5 to 10 s more for each GB, its data is copied; without a disk, after 10 s of silence.

**A restart and two crashes lose nothing**, because the server stops only when its disk, or else its kept memory, will have its exact last state. But if a tablet's other two servers both crash just then,
its requests wait, or get `TRYAGAIN`, until it is back. If it has to load its disk, that can take over 2 s, which is a [known issue](../docs/known-issues.md#the-2-s-and-reads-beside-a-fault) (F15). SIGTERM has no such risk.

**Maintenance is one of the two crashes.** It ends when the server has started again. If that is not within `--minutes`, 15 by default, or you run it with `--end`, its data is copied.
You can also give it after a crash, to stop the repair. Either kind of wait ends for a tablet that loses another server.
