# A proxy stayed at a server's old address

- Row: H24
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

A name led to another server for a moment, as when pods swap addresses. That server redirected each write to the same name, and the proxy sent it down the same connection again, for good.

When a request has been retried eight times and is still redirected to the address that was dialled, the connection is made again, which looks the name up afresh.
The test is `AConnectionThatKeepsRedirectingToItselfIsMadeAgain` in `src/client/clusters_test.cc`.
