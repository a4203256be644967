# Late reports admitted a dead server under another name, and `gimbal recover` waited for it

- Row: J52
- State: fixed
- Found by: the simulator
- Cost: a second process with one name is admitted or refused only once it reports the latest map

In seed 109 of `swarm-of-recoveries` the recovery was refused with `s2@h2:7000 is not back`, though every server was running.

The server had crashed behind a cut and been started again. When the cut ended, the old process's last reports arrived. The coordinator took two processes to be running
once the holder of the name had been heard for 300 ms after the other's first report, and it did not ask the same of the other. So it admitted the dead one as `s2@h2:7000`, a name that never came back.

The first fix asked that the other had been heard for that long too. An independent model tester passed it with a relay that let 1.5 s of reports trickle in (J52).
No span of time proves that a sender still runs. Now the other must report the latest map, which has the holder in it, and so was made after an earlier process had died.

The stories `late-reports-bring-nobody-back` and `a-trickle-of-late-reports-brings-nobody-back` test it. The second failed with the first fix.
