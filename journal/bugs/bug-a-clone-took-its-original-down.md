# Starting a clone took its running original down

- Row: none
- State: partly fixed
- Found by: an independent model tester of disks
- Cost: a look-up in the map for each message from a peer, and up to 256 KiB a shard. When servers and coordinators all start anew, the first map comes one report later. Not measured

A restore drill: a snapshot of etcd and copies of the folders, on other ports, with the servers started 2 s apart. When the third was up, the original's servers took the clone's map, in which they were down, and stopped for good.
Without disks that lost everything. A half-started clone also sent stock clients to the original, where 20 of 50 writes landed.

A clone has the original's secret and number, and its map has the ids and addresses of the original's running processes. So every check of the handshake passed, and a shard took a higher map from any peer.

## The fix

The one thing that a clone cannot copy is the id of a process, which is drawn at its start. That gives a rule for each side.

**A shard heeds only processes that its own map lists** (`shard/lobby`). Messages from others wait, since a new server's seal may overtake the map that admits it. If such a one tells of a newer map, listed servers are asked for it.

**A coordinator that hears servers, but has never heard one that its map lists, marks those as unproven** before it shows the map to any. They are not dialled, and neither `MOVED` nor `GIMBAL MAP` names them.
That also shields an original that runs 0.2.0. If one of them is heard after all, every mark goes.

| rejected | why |
|---|---|
| Take no peer's map while the own coordinator confirms an older one | The clone's seals stop tablets without any map, and the coordinator may be down. |
| Let a restored etcd declare the unheard down at once | A copy of etcd's folder is not seen to be restored, and servers that were shut down must be awaited. |
| Send no map until the unheard are down | After a shutdown, one missing server would keep all slots out for 30 s. |

The tests of `src/shard/lobby_test.cc` and `test_a_half_started_clone_leaves_its_running_original_alone` fail without the fix. The last two of `identity_test.cc` check the marks.

## What is left

At first `CLUSTER SLOTS` hid them too. An independent model tester of the latest fixes found what that cost: after every cold start, the first server to join was the primary of all slots for a moment.
It then counted as having lost them, so its `SCAN` listed every key, and its `FLUSHALL` emptied the cluster. Not counting that would let a client with that map sweep past the other servers, and refusing the map would keep stock clients out while one server is missing.

So `CLUSTER SLOTS`, `SHARDS` and `NODES` of a half-started clone still name the original's servers, as in 0.2.0. The tests are `test_a_half_started_clone_shows_no_server_of_its_original`, which is expected to fail, and `test_a_cold_start_leaves_each_primary_only_its_own_slots`.

No other rule can spare every cluster that is no clone. A half-started clone has a restored etcd, new processes at new addresses, and listed servers that are not heard. So has a cluster that is being started on other machines after a disaster.
They differ only in whether the listed processes run, and a clone must not dial those.
