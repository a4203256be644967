# A crowd that read large values shut another client out of the proxy

- Row: P7
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: through the proxy, a reply of over 64 KiB or a costly command takes one more round trip, and there is a second connection to each server; `CLIENT CAPA` has a new word

A hundred clients that pipelined reads of 1 MiB made another client's short requests fail, and `test_every_command_at_its_largest_harms_nobody_else` in `tests/test_proxy.py` failed now and then.

| cause | change |
|---|---|
| All clients shared one connection to each server, so a short request waited behind gigabytes. | Large requests use a second connection. |
| Each client could have 512 requests in flight, whatever their replies weighed. | It may have about 4 MiB of expected replies, and in a crowd an equal share of 2,048 requests. |
| The library read a socket until it was empty, and parsed a long array again after every 64 KiB. | It reads at most 1 MiB of a socket in a poll, and scans each piece once. |
| A turn of the proxy spent tens of milliseconds on replies, and then 200 µs on input. | Input gets as much time as the replies took, and connections with megabytes to send take turns. |
| A request's timeout started again whenever it had waited for large replies, so a crowd was never refused. | Each wait is divided among the connections that were waiting, and the others' part counts. |

A request of 20 bytes can have a reply of 16 MiB, so the proxy cannot tell in advance which are large, and a new or hostile client has no history to judge by. So the server says so: after `CLIENT CAPA LARGE-APART` it answers `LARGE`,
and the library asks again on its second connection. The meter stops such a request before it has done the work, so every command is covered. An older server ignores the word, and answers as it did.

Beside the review's hundred readers, none of 538 short requests failed, and the slowest took 0.12 s. `test_a_crowd_that_reads_large_values_does_not_make_a_short_request_time_out` is the test.
