# A web page could empty a local cluster's etcd

- Row: S9
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: `etcdctl` needs the certificate in the cluster's `secrets` folder, even without `--secure`

The etcd of `gimbal local up` served JSON over plain HTTP to any origin, so a page in the user's browser could read or delete the map.

That etcd now always demands a certificate of its clients, and the coordinators are given one.

`test_a_web_page_cannot_reach_etcd` fails without the fix.
