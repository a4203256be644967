# Abandoned reads shut others out of the proxy

- Row: none
- State: fixed
- Found by: an independent model tester of the proxy and the C++ client
- Cost: requests that share such a connection are sent again after 50 ms; a write without a name among them is `UNCERTAIN`

Thirty connections each asked for 64 replies of 15 MiB, and hung up. For most of a minute, another client's reads and writes of 100 KB at that server timed out.

The requests had ended, but their replies kept coming on the shared connection for large requests, and only closing a connection calls replies off.
Now the client leaves a connection once 4 MiB of large replies in a row have come after their deadlines, and more such requests are outstanding. That holds for the C++ client's only connection too.
Small replies do not count, so an overloaded server gets no storm of reconnects.

The test is `AConnectionIsLeftOnceItCarriesOnlyLargeRepliesThatAreOverdue`.
