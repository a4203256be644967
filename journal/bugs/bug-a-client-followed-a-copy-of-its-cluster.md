# A proxy wrote to a cluster that was made from copies of its own cluster's disks

- Row: none
- State: fixed
- Found by: an independent tester
- Cost: after a rebuild of the map, clients come back through a seed, after at least 1 s, and a `gimbal backup` that spans it fails. A coordinator of format 3 forgets what the new tag is made of (docs/upgrades.md)

A second cluster was made from copies of the first one's folders, with its own etcd and `gimbal recover`. One of its servers got the address of a crashed server of the first.
A proxy of the first then had writes acknowledged by the second.

[A rebuilt map takes the number of its disks](bug-a-rebuilt-map-had-another-order-of-keys.md), and the tag by which [clients know their cluster](bug-a-client-followed-another-clusters-map.md) was made of that number.
The tag of a rebuilt map is now made of the number that its coordinator drew before the rebuild, which the map already kept.

The story `a-rebuilt-map-has-a-tag-of-its-own` fails with `rebuild.keeps_the_tag` planted.

Two things are as before, by reading. A cluster whose etcd was copied too cannot be told from the original. And a server of the copy that is pointed at the first cluster's coordinators
looks like a sign that their etcd was rolled back, so they change nothing until it is stopped.
