# A full server refused HDEL in a hash that 0.1.0 stored

- Row: none
- State: fixed
- Found by: an independent model tester of upgrades
- Cost: while a member has under 4 MiB of room, each such HDEL rewrites the whole hash

Any change moved such a hash into pages, which take more memory. Keeping it flat until it grows would make every `HDEL` cost the hash's whole size.
So it stays flat only if the command adds no field and a member is short of memory. The test is `AFullServerTakesFieldsOutOfALargeHashThatHasNoPages`.
