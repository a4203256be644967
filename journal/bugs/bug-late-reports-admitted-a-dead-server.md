# Late reports admitted a dead server under another name, and `gimbal recover` waited for it

- Row: none
- State: fixed
- Found by: the simulator
- Cost: a second process with one name is admitted or refused up to one report later

In seed 109 of `swarm-of-recoveries` the recovery was refused with `s2@h2:7000 is not back`, though every server was running.

The server had crashed behind a cut and been started again. When the cut ended, the old process's last reports arrived. The coordinator took two processes to be running
once the holder of the name had been heard for 300 ms after the other's first report, and it did not ask the same of the other. So it admitted the dead one as `s2@h2:7000`, a name that never came back.

Now the other must have been heard for that long too. Reports that trickle in for over 300 ms after their sender's death would still pass; `gimbal accept-loss` is then the way on.

The story `late-reports-bring-nobody-back` fails with `roster.admits_late_reports` planted.
