# A copy bounced between full servers

- Row: P22
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a copy may now stay on a server that is a little fuller than another, by at most the 5% that repairs allow, and for 7 s if it has stalled

Seed 3009635 of `swarm-sigterm-memory` at 3e19b13 found a tablet whose members kept changing.

A server gives up its room to serve only after 5 s, but the coordinator moved a waiting copy after 1 s, to any server with a little more room, where the 5 s began again.

A copy that fits where it is, on a server no fuller than the repairs make necessary, now goes only to a server that grants the room at once.

That followed the review's account of the seed. Stricter swarms then showed three more cases.

- Two servers each held nearly all of a copy, and garbage kept both from finishing it. Only the present filler counted as stalled, so the other seemed to have room, and the copy changed places every second.
  The garbage of a server that is at its limit now counts as used. Seed 4 of `swarm-of-full-clusters` showed it, and CI runs that swarm.
- Six full servers were all donors of one tablet, seemed to lack nothing of it, and passed it round. After 16 epochs without settling, a copy now goes back only to a donor that is left with some slack.
  Seed 554 of `swarm-memory` showed it, with a judge that did not count what donors hold. The bouncing stopped, but [the tablet did not settle](bug-donors-hold-what-their-fills-need.md).
- The first fix had kept a copy for good on a server that had granted its room and yet could not finish it, beside servers with more room. After 7 s it may now go to one of those. Seed 549 of `swarm-memory` failed without that.

A seed stands for another run at any later commit, and the last two cases have no story of their own.
