# A tablet was out for 2.09 s when its three members were told to stop at once

- Row: none
- State: open
- Found by: the outside check
- Cost: none

In the run `sigterm-no-disk` with seed 633703 at f372464, one range had no success for 2.09 s after all three of its members got SIGTERM together. No answer was wrong.

The run's cores were 98% busy, so the delay may be the probe's own. It was seen once, and the cause has not been looked for.
No test in `./dev test` shows it; `tools/promises/run.py sigterm-no-disk --gimbal build/gimbal --seed 633703` is the run.

We tried to make a test of it, and could not. That run, repeated once at b58fc84 on cores that were 87% busy, had a longest outage of 0.26 s after the three signals.
In eight more tries, on five or six servers without disks and with one writer, all three members of a tablet got SIGTERM together, in half of the tries just after a move of it was ordered. No gap between two writes was over 0.06 s.
