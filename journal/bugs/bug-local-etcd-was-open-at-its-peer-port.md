# The local etcd needed no certificate at its port for peers

- Row: none
- State: fixed
- Found by: an independent model tester of logins and rights
- Cost: an older folder with several members of etcd starts them once more, at its first `up`

After a plain `gimbal local up`, `etcdctl` with no certificate read the map and wrote a key at etcd's port for peers, where etcd serves its clients' API too.

That port now always has TLS, and demands the certificate. New flags alone would strand a folder with several members, which keep each other's `http://` URLs in their data. So `up` first starts those as before,
and changes the URLs. The Kubernetes manifest already demanded a certificate there; the page on security now advises it.

`test_etcd_needs_a_certificate_at_its_port_for_peers` fails without the fix. `test_a_folder_whose_etcd_had_no_tls_for_peers_is_resumed` covers older folders.
