# A machine that was lost in a restart was waited for

- Row: none
- State: fixed
- Found by: a model's review of the design; an independent model tester reproduced it
- Cost: a restarting server whose last report is lost has its data copied until it begins to load; so has one that stopped under a coordinator of 0.2.0, if every coordinator is then started anew, until it is back

A machine lost its power just after `gimbal restart`, before its disk was closed. Its tablets stayed on stand-ins, which copy nothing, so two crashes 20 s later left only the disks of three crashes.

The coordinator excused a server that was down with its disk still open, unless a witness had seen it die. A loss of power leaves no witness. Such a server's plan now ends when it falls silent. That is written in the map, so the next coordinator knows it too.
The simulator's restarting servers now stay for two reports after they have closed their disks, as real ones do.

`story/a-machine-that-is-lost-in-a-restart-is-repaired` fails with `absence.excuses_a_crash` planted.

That first fix left out a coordinator whose process had never heard the server. It took no news for a clean stop, and a script lost keys that way.
The proof now goes the other way. The map records `has_saved` for a restart, as it did for a shutdown, and a server that is down without it is not waited for.
`story/new-coordinators-repair-a-machine-that-was-lost-in-a-restart` failed before. `story/a-clean-restart-is-known-to-new-coordinators` is its control.
