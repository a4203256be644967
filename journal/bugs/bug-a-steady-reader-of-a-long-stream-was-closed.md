# A client that streamed requests and read its replies steadily was closed

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a pipeline of over 32 MiB that is sent whole can wait a second longer

[The fix for long pipelines](bug-a-long-pipeline-hung-for-ever.md) caused this, and it was never released. One thread sent requests while another took the replies at 25 MB/s. Servers and the proxy set the input aside as fast as it came, spent the clients' budget, and closed the connection.

They again stop at 32 MiB while the client takes replies, and go beyond that only when it has taken none for a second (`ReadAhead`). The kernel tells of progress only when about a third of the socket's buffer is free, so a very slow reader still looks like one that has stopped.
`test_a_client_that_reads_more_slowly_than_it_sends_is_slowed_and_not_closed` shows it.
