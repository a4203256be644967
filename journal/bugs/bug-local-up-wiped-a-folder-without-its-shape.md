# `gimbal local up` wiped a folder that lacked its `cluster.json`

- Row: none
- State: fixed
- Found by: an independent model tester, by reading
- Cost: if the first `up` of a folder is killed before it has written that file, the folder must be removed by hand

`up` took a folder without `cluster.json` for that of a cluster without disks, and cleared it. The file was never synced, and each `up` wrote it again in place, so a power cut could take it.

The file is now synced and renamed into place, and only when it changes. `up` refuses a folder that has a server's data but no such file. A first `up` that fails removes the data folders that it made.

When etcd had lost its data, `up` advised `gimbal recover`, but stopped the cluster that this needs. It now leaves the cluster running, as it does after a crash.

`test_up_keeps_the_data_if_the_shape_or_etcd_is_lost` in `tests/test_local.py` tests both, and fails without the fix. No power was cut.
