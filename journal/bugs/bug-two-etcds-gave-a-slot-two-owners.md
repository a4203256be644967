# An etcd that was restored beside a cut-off one gave a slot two owners

- Row: J11
- State: partly fixed
- Found by: the journal, and then an independent model tester
- Cost: two more calls to etcd in a takeover, not measured. After a restore, nothing is failed over while three servers or more are unheard

Two machines of three servers were cut apart, and the operator restored a snapshot on the side without etcd. Each side replaced the other's servers, and both acknowledged writes to one key.
Only etcd fences coordinators, and the snapshot had the latest map, so no server was ahead of it.

The old side must go on, since it may as well have lost a machine. So the new side has to know that it is new.

| evidence | verdict |
|---|---|
| etcd's cluster id | It is made from the members' addresses, so a restored etcd can have the same. |
| Demand most of the servers in every new term | A machine with half of the servers may crash with the active coordinator. |
| Servers report the last beat that they heard of | They hear of one every 0.5 s, so a snapshot from just before the cut passes. |
| **The index of etcd's log, less its revision** | Each revision takes an entry of the log, so it never falls. A restore keeps the revision and begins a new log. |

Only the last was built (`decide/provenance`). Each term compares that lead with a note, and rewrites the note only once it has accepted the store. It accepts a restored one when fewer than three
servers are unaccounted for, since a tablet needs three; so two crashes are still failed over. It then changes the map's version at once, and a coordinator of the old etcd that hears any of these servers stops.

`Copies.ARestoredEtcdChangesNothingWhileThreeServersMayServeElsewhere` and `test_a_restored_etcd_awaits_servers_that_may_be_serving_under_the_old_one` fail without this. It was run only with etcd 3.4.

## What is left

An exact copy of a lone member's folder answers every call as the original would after a restart. Its coordinator sees just what one sees whose other machine has crashed, and that one must fail over.
`test_a_copy_of_etcds_folder_awaits_them_too` is expected to fail. By reading, these pass too: `--force-new-cluster`, a snapshot that only 0.2.0 has written to, an etcd that refuses to give its status,
and an old side of two servers that is given a third. Untried: the third option above, which would notice a copy of a folder that is older than the cut.
