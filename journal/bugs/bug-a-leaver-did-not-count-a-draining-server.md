# A stopping server left though a draining one could take its copies

- Row: none
- State: fixed
- Found by: the simulator, during [the refused feature work](../the-refused-feature-work.md)
- Cost: the map has one more field for a server, in format 7

In a seed of `swarm-sigterm-with-disks`, one of six servers was leaving, one was being drained, and two crashed. The leaver counted only two others as up, saved its disk and exited.
It was the last member of an epoch, so its tablet was unavailable, though the coordinator had seated the draining server.

The map now says which draining servers have not been told to stop. A leaver counts those, and hands over to them if no other is left.

`a-leaving-donor-counts-a-server-that-is-draining` and `a-leaver-hands-over-to-a-server-that-is-draining` failed at 389f8540, with three seeds of three.
