# A callback that threw gave later requests the wrong replies

- Row: none
- State: fixed
- Found by: an independent model tester of the clients
- Cost: of several exceptions in one `Poll()`, only the first is seen

Callbacks ran amid the reading of a connection. An exception unwound through that, and dropped the rest of the bytes, so on an ordered connection every later request got another's reply.
Now every callback runs through `Router::Tell`, which keeps the exception, and `Poll()` throws it when its work is done. The test is `ACallbackThatThrowsCostsNoOtherRequestItsReply`.
