# A restart that meets a crash never ends in a full cluster

- Row: 40
- State: open
- Found by: an independent model tester of the restarts
- Cost: none yet

Five servers with disks and 96 MiB each held 7,000 values of 20 KB, and so were about 88% full. One was told to restart. Another was killed 50 ms later, and started again after 3 s.

The first stayed `draining, restart`, as a donor to members that had no room, and 8 or 9 of 20 tablets lacked a copy. It neither restarted nor got its seats back. In the run that first met this, that lasted for the three minutes that it was watched, and asking for the restart again changed nothing.
No lost key was seen, and small writes were served. Adding a server ended it within 15 s. With 6,000 values it healed in 10 s. 0.3.0 does the same.

The likely cause: after a further fault, stand-ins fill, and the leaver waits for them to finish. Nothing lets it go on, or seats it again, once the crashed server is back.

No test shows it yet.
