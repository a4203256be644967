# `gimbal recover` spoke of losing half of the servers while one was booting

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

After a power cut, one server of five was slow to come back. From the coordinator's first second until its third, `gimbal recover` advised `gimbal accept-loss` in case half of the servers stayed away.
A new coordinator calls every silent server missing until it has heard most of the others for 2 s, and the advice went by that alone.

It is now given only once the server has been missing for 5 s, which is also when `gimbal accept-loss` would give it up. `story/one-server-that-is-slow-to-boot-is-not-called-half-of-them` fails without that.

Once a server has been declared down, the refusal still names both ways out: to start it, or to go on without it. The coordinator cannot tell a server that is loading its disk from one that is gone.
