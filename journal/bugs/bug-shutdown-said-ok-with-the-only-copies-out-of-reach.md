# `gimbal shutdown` exited with 0 while the only copies were out of reach

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a cluster with unavailable slots stops only with `--force`

A tablet's three members were paused until they were called down. `gimbal shutdown` stopped the others, and said that everything could be stopped. After all was switched off, the last 200 acknowledged writes were gone.

The coordinator passed over servers that were down, and never looked at the tablets. It now refuses an unforced shutdown while a tablet is unavailable and one of its holders is down without having saved.
The command also names the servers that were down, since they may still be running. The story `a-shutdown-waits-for-the-only-copies` shows the refusal.
