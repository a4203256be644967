# A stopping proxy reset connections with replies unsent

- Row: P13
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a proxy whose clients are connected takes at least 100 ms to stop

On SIGTERM the proxy applied pipelined writes, and some of their replies never arrived. It closed the socket as soon as the kernel had the replies. With input left unread that is a reset, which discards them.

It now discards further input, ends only its own output, and closes when the client has closed, or has taken everything and sent nothing for 100 ms. The limit on the whole stop is as before.
Of a long pipeline that it had set aside it begins nothing after 500 ms, so that what it begins can be answered within that limit.

The test is `test_sigterm_in_a_pipeline_ends_the_connection_in_good_order` in `tests/test_proxy_timing.py`.
