# A long pipeline hung for ever

- Row: H21
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a client that goes on sending and reads nothing is closed when the clients' memory is spent

A client that sends its whole pipeline before it reads, as redis-py does, hung if that was over about 40 MB. The server set 32 MiB of it aside and then stopped reading, so each side waited for the other. The proxy did the same.

That limit is gone, [but for clients that do read](bug-a-steady-reader-of-a-long-stream-was-closed.md). What is set aside already counts against the clients' budget of memory, so a pipeline that fits is answered, and one that does not is closed.
The test is `test_a_pipeline_that_is_sent_whole_is_answered_if_it_fits_and_closed_if_not` in `tests/test_client_memory.py`.
