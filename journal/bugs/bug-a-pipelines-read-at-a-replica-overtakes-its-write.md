# A pipeline's read at a replica overtakes its write

- Row: none
- State: open, and no server can mend it
- Found by: an independent model tester of clients
- Cost: none

With reads from replicas, redis-py and GLIDE send a pipeline's `SET` to the primary and its `GET` to a replica, at the same time. Of 300 such pipelines on an idle cluster, 31 read an older value with redis-py 4.3.4, 5 with 7.4, and 141 with GLIDE.

The read can be answered before the write has reached any server. It then looks like any other client's, and its answer is right for that moment. Only the library knows of the write.

`replica_pipeline_reads_before_its_write.py` shows it, and checks that reading from primaries is safe.
