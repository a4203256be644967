# A scan was answered by another server than was dialled

- Row: none
- State: partly fixed
- Found by: an independent model tester of networks
- Cost: a sweep's request under a name that is not the server's own goes through the list of servers; not measured

Two pods restarted in turn during a stock client's `SCAN` of every primary, and the second got the first's old address. The first's name still led there, and the wildcard certificate passed.
A request with a key is redirected, but a sweep has none, so the server listed its own slots. The scan gave 4,977 of 6,000 keys, with no error.

TLS tells the server which name was dialled. If that name and this port are another server's address, `SCAN`, `DBSIZE` and `FLUSHALL` get `TRYAGAIN`, and the connection is closed.
Any other name, such as a service's, passes. The test is `test_a_sweep_that_was_meant_for_another_server_is_refused`.

## What no server can fix

Without that name, a stock client sends the same bytes whichever server it means, and the server must answer those that mean it.
`test_a_sweep_without_tls_that_was_meant_for_another_server_is_refused` is expected to fail. `CLUSTERSCAN` and the proxy name their slots.
