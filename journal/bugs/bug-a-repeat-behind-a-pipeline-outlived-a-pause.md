# A repeat behind a pipeline outlived the proxy's pause

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: after a pause of over 8 s, a connection's own `ONCE` writes get `UNCERTAIN` until it has caught up, which takes at least a second or two

A client's repeat of a `ONCE` write lay in the socket of a proxy that was paused for 85 s, behind 3,000 reads. It was applied a second time. The proxy counted the pause only against what it read in the second after it,
and it reads a long pipeline only as the client takes the replies.

Each connection now has a `Backlog`. Its input counts from the beginning of the pause until its socket has been found empty, and is still or again so a second later.
A repeat that waits behind its own client's unread replies, with no pause, was [a bug of its own](bug-a-repeat-waited-behind-unread-replies.md).

The test is `test_a_repeat_behind_a_pipeline_at_a_paused_proxy_is_not_passed_on` in `tests/test_proxy_timing.py`.
