# A repeat that waited behind its client's unread replies was applied twice

- Row: none
- State: fixed
- Found by: reading, after [the fix for a paused proxy](bug-a-repeat-behind-a-pipeline-outlived-a-pause.md)
- Cost: a connection that is [over 1 MiB ahead](bug-a-busy-connections-fresh-writes-were-too-old.md) of the proxy for 8 s on end gets `UNCERTAIN` for its own `ONCE` writes until the proxy has caught up

A client repeated its `ONCE` write at once, behind 3,000 reads of 100 KB, and took 85 s over the replies. The proxy read the repeat only then, and it was applied a second time.

The proxy cannot tell when a request in its socket was sent. It knows only when the socket was last empty. So a connection's `Backlog` now begins whenever its input must wait, and not only in a pause.
It ends when the socket has been found empty twice, a second or more apart. Short waits in between do not put that off.

With the fix, that repeat gets `UNCERTAIN` and is not applied. `test_a_repeat_behind_replies_that_its_client_is_slow_to_read_is_not_passed_on` fails without it.

The cost was measured once, for 13 s on a crowded machine, with nothing but `ONCE` writes. A client that sent batches of 3,000 and awaited their replies had no error in 72,000. One that wrote without ever
waiting had `UNCERTAIN` for 196,194 of 285,000. Writes that carry no `ONCE` of the client's own are not affected.
