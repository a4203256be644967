# A void copy made three good ones void, which lost their slot

- Row: none
- State: fixed
- Found by: the simulator, during [the refused feature work](../the-refused-feature-work.md)
- Cost: none

In a seed of `swarm-of-disasters`, three copies began at a recovery's cut. A void copy asked whether its base was synced, and they took that version for a commit point, and moved up to it.
A later void would have stopped them, but the map had been rebuilt, and did not have it back yet. When it did, all three were void.

A copy now refuses a point that its own voids gave up. The first form of that also refused version 1, which a filler of an unwritten slot asks for, so one recovery followed another for ever. A point before every epoch is allowed again.

`a-void-copy-takes-no-other-past-the-cut` failed at 389f8540, with three seeds of three. Such a question no longer changes any copy, which by itself makes that story pass.
So this rule is a second guard, and only `LoadedCopies.DoNotGoOnToWhatTheirRecoveryGaveUp` fails without it.
