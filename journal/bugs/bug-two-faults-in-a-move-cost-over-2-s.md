# Two faults during a move cost over 2 s

- Row: none
- State: open
- Found by: the check from outside
- Cost: none

At 2372a99, the run `random-balanced` with seed 250286 had two outages over the bound, both during moves. Slots 5688-5915 were out for 2.47 s after one member of etcd was paused and the move's target was cut off from the coordinators.
Slots 4778-5005 were out for 2.15 s after the source's packets were dropped one way and a backup's the other way. No answer was wrong.

The run's record shows that the first was the probe's own stall. It sent nothing for 1.5 s, and then took 0.95 s over a request that it gives 0.25 s. Counting all clients, that tablet had no gap over 0.35 s.

The second is real, and needs no move. The new epoch started after about 1 s. But the deaf server, which was no member of that tablet, still had the old map. Twice it answered a reader with `MOVED` to the old owner,
and the client's writes, which share its routes, timed out there. Reads through the proxies were served meanwhile.

A server that hears nobody cannot know the new owner, and we found nothing better for it to say, so we kept none of these:

- *Holding the request* keeps the client waiting at that server for as long as it would have waited at the old owner.
- *Refusing it at once* would help this client, which then tries another server. But the server cannot tell two faults from its own alone, when nearly all its redirects are right.
  A stock client that learns its routes from `MOVED` would then be refused for as long as that one fault lasts.
  We tried it, with `TRYAGAIN` while most of a shard's peers are silent. The story below then passed, and so did all the others, but only because every redirect of that server had become a refusal.
  That trades a short delay after two faults for an outage of such clients after one, so we took it out again.
- *Naming a backup* fails in the same way when the backup is the second fault.

The story `known/a-server-that-is-cut-off-names-no-replaced-owner` shows the stale redirect, and is expected to fail.
