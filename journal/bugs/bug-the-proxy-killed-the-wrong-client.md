# CLIENT KILL ID at the proxy closed another client

- Row: none
- State: fixed
- Found by: an independent model tester of the proxy and the C++ client
- Cost: none

Each thread numbered its connections from 1. They now share one counter, as a server's threads do. `CLIENT` still concerns one thread, as documented, so the id of another
thread's client kills nobody and gives 0. The test is `test_no_two_clients_have_one_id_though_they_are_on_different_threads`.
