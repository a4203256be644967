# The proxy's retries carried a user's repeat past the life of its outcome

- Row: W3
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a write with the caller's own `ONCE` is tried for at most 8 s, whatever the timeout; for a second after a proxy has been paused for over 8 s, such writes get `UNCERTAIN`

A user repeated `ONCE 7 1 0 INCR n` after 55 s, through a proxy with a timeout of 40 s that could not reach the owner for a while. The
repeat arrived after 77 s and was applied again. The library gave every write up to 50 s, as if its own attempt were the first.

A command that carries the caller's own name now has a timeout of at most 8 s, and so [a deadline at the server](bug-a-delayed-repeat-ran-as-a-new-write.md)
of at most 10 s, which with the user's 60 s is within the 72 s that an outcome surely lasts. That goes for `ONCE`, for `SETV` and `DELV` with
that option, and for a transaction with one of those in it. The proxy counts the 8 s from the request's arrival, so the wait behind other
requests is included. If it finds that it has been paused, it counts from the start of the pause, since the request may have lain in its
socket since then. A repeat that is too old gets `UNCERTAIN`.

`ACallersOwnNameGetsNoSecondOneAndLittleTime` and `test_a_repeat_that_waited_for_a_paused_proxy_is_not_passed_on` were seen to fail without the fix.
