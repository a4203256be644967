# The largest ONCE request broke the proxy's shared connection

- Row: none
- State: fixed
- Found by: an independent model tester of access control
- Cost: a request within 14 bytes of 8 MiB, for each undated name in it, is refused by the proxy though a server takes it

The C++ client checked a request's size, and then added a date to its bare `ONCE` name. The server closed the connection over the result, at every retry, and the proxy's other users share that connection.

The size is now checked again before each attempt, which also covers a date that a server has offered. The request gets `ERR request too large` and is not sent, as one does that the client's own name makes too large.

The test is `ARequestThatItsDateMakesTooLargeIsNotSent`.
