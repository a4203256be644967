# A proxy stayed at a server's old address

- Row: H24
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

A name led to another server for a moment, as when pods swap addresses. That server redirected each write to the same name, and the proxy sent it down the same connection again, for good.

The first fix made the connection again, which looks the name up afresh, when one request had been retried eight times. An independent model tester of clients found that a request with a timeout under about 0.8 s never gets that far.
With `--timeout-ms 500`, half of all writes still failed 24 s after the cluster was healthy.

Now the `Remote` keeps the count. It reconnects when an address has redirected to itself twice, between 0.5 s and a minute apart, whichever requests were told so.
The tests are `AConnectionThatKeepsRedirectingToItselfIsMadeAgain` and `SoIsOneWhoseRequestsEachGiveUpSoon`, in `src/client/clusters_test.cc`.
