# A copy bounced between full servers

- Row: P22
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: a copy may now stay on a server that is a little fuller than another, by at most the 5% that repairs allow

Seed 3009635 of `swarm-sigterm-memory` at 3e19b13 found a tablet whose members kept changing.

A server gives up its room to serve only after 5 s, but the coordinator moved a waiting copy after 1 s, to any server with a little more room, where the 5 s began again.

A copy that fits where it is, on a server no fuller than the repairs make necessary, now goes only to a server that grants the room at once.

This follows the review's account of the seed. The seed passes now, but it stands for another run at any later commit. No story shows the bounce, with the change or without it.
So no case of it is known to be left, and nothing shows that it is gone. That is all that "partly fixed" means here.
