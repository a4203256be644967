# After 5 s without a write, `WATCH` through the proxy failed for good

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a `WATCH` or `Stamp()` on a connection that has been quiet for 25 s takes one more round trip, as a write does

[The deadlines of writes](bug-a-delayed-repeat-ran-as-a-new-write.md) caused this, and it was never released. With no fault, `WATCH` through the proxy answered `TRYAGAIN` after 3 s, and so did the library's `Stamp()`.
Only a write on the same connection ended that, and a loop of check and set begins with `WATCH`.

A server routes `STAMP`, and a transaction that watches keys, as writes, so it held them to the connection's deadline. The library renewed that deadline only before real writes.
It now renews it before both kinds. `ClientTest.AStampIsNotHeldToTheDeadlineOfAnEarlierWrite` shows it.
