# A crash stopped relayed reads of other tablets

- Row: none
- State: fixed
- Found by: an independent model tester of the core
- Cost: a shard may await one large reply from each server, where it awaited one in all

A server was killed while stock clients read values of 100 KB from replicas. Relayed reads of a tablet that it had no part in then took 1.5 s, or got `TRYAGAIN`.

A shard had one place for a large relayed read, which only a reply or 1.5 s freed. The places are now counted for each server that is asked, since they are there to spare its link. When the map has a server as down, its reads are sent again at once.

`story/a-large-relayed-read-outlives-its-member` fails without the fix.
