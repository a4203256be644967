# The proxy closed its only client amid a pipeline of pops

- Row: none
- State: fixed
- Found by: an independent model tester of the proxy and the C++ client
- Cost: a connection has at most eight large or costly writes under way, and those put off then go one at a time; `Call()` and `Execute()` have one more optional argument

A client pipelined 300 `GETDEL`s of 1 MiB. The proxy sent them however many replies were unsent, ran out of memory and closed the client, so values were deleted and never delivered.
A read's large reply is dropped and fetched again; a write's cannot be.

The first try stopped sending writes while 8 MiB of replies were held. That passed with a client that read steadily, and failed with one that waited first,
probably since 64 writes leave before the first reply shows its size. A smaller window for all writes would have slowed every pipeline.

A server already answers `LARGE`, without running it, to a request whose reply is over 64 KiB. The library now asks its caller at that moment. The proxy sets 1 MiB aside, or
puts the write off until it is first in line, as it does a read. Small writes are not held back. The test is `test_pops_wait_for_a_client_that_has_not_taken_the_earlier_values`.
