# A rebuilt map had another order of keys, so a backup skipped keys and a large slot never recovered

- Row: W13
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: format 4 adds the former number to a map's update; servers of format 3 must be restarted once more if a newer coordinator rebuilds the map

A backup that ran across `gimbal recover` on an emptied etcd exited with 0 and lacked keys. With a slot of over half of `--memory`, that recovery never ended.

The cluster's number is the seed of the index's secret, and a rebuilt map had a new one. So a cursor meant another place afterwards, and no
loaded copy could be kept: each had to be pulled beside itself.

A rebuilt map now takes the number of the disks' cluster, and a version far above any that they have seen (`Draft::ContinueCluster`). It is
recorded and sent as a snapshot that names the number which the map had while it had no tablets, and only such a map may be replaced by it.
Keeping a separate seed in the map was considered. The files have room for only one number, and a coordinator of format 3 would drop the field.

The story `a-rebuilt-map-keeps-the-clusters-number` fails, on the number itself, with `rebuild.keeps_the_drawn_number` planted.
With real processes the backup now lacks none of 40,000 keys, and servers with 139 of 256 MiB in one slot recover within the same memory.
