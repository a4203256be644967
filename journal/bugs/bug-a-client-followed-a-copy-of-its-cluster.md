# A proxy wrote to a cluster that was made from copies of its own cluster's disks

- Row: J12
- State: partly fixed
- Found by: an independent model tester
- Cost: after a rebuild of the map, clients come back through a seed, after at least 1 s, and a `gimbal backup` that spans it fails. A coordinator of format 3 forgets what the new tag is made of. One more command on each new connection, which a server refuses until it has heard of the client's term

A second cluster was made from copies of the first one's folders, with its own etcd and `gimbal recover`. One of its servers got the address of a crashed server of the first.
A proxy of the first then had writes acknowledged by the second.

[A rebuilt map takes the number of its disks](bug-a-rebuilt-map-had-another-order-of-keys.md), and the tag by which [clients know their cluster](bug-a-client-followed-another-clusters-map.md) was made of that number.
The tag of a rebuilt map is now made of the number that its coordinator drew before the rebuild, which the map already kept.

The story `a-rebuilt-map-has-a-tag-of-its-own` fails with `rebuild.keeps_the_tag` planted.

## A copy that was made with its etcd

That has the same tag, and the higher version won: 508 of 508 writes that a proxy acknowledged went to the copy.

But each term skips a random number of versions, so two histories part for good in the copy's first term. `GIMBAL MAP` now tells the gaps, and a map that has skipped the client's version is another cluster's.
Each connection also names the client's version, and the first after its last gap. A server accepts that only if its own version lies between them, or descends from the client's.
Demanding the client's very version would refuse sound shards, whose maps are often a little behind.
Demanding each server's incarnation was the other option. It needs a way out after a restart of the whole cluster, and a copy could take that way too.

The tests are `test_a_proxy_does_not_go_on_in_a_copy_of_its_cluster` and `ACopyAtASeedsAddressCountsAsAnotherCluster`.

## What is left

If the client's map is an ancestor of both, the copy at its servers' addresses is exactly what its own cluster would be after a restart, which it must follow.
`test_a_proxy_whose_map_is_older_than_the_copy_does_not_go_on_in_it` is expected to fail. Untried: while a process that it knows still answers, the client could ask that one first.
A copy whose servers run 0.2.0 is not noticed either.
