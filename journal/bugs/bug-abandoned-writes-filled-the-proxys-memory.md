# Writes that had been given up filled the proxy's memory

- Row: H19
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: none

While its link to one server was slow, the proxy grew to three times `--memory`. The library ended each late write, but its bytes stayed in the connection's output, and new writes were added behind them.

A connection now takes no more requests while 4 MiB are unsent and nobody waits for its oldest command. The library tries such a request again until its timeout, and then says that it was not applied.
A plain limit on the unsent bytes would also have turned away a healthy burst of large writes.

With `--memory 128M`, the review's script now sees at most 78 MiB in 70 s. The test is `WritesThatWereGivenUpDoNotPileUpForAServerThatReadsNothing` in `src/client/client_test.cc`.
