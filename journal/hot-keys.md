# Hot keys

**Problem.** One key at twice what its shard can serve made 94% of the auctions for *other* keys late, among twelve servers. The balancer began after 3 s, because it goes by rates that are
smoothed over seconds, and waits for them to last. It then left 26 slots beside the key, since it cuts a range only in steps of 1.5% of the mean work, and the key had inflated that mean. So 6.5% stayed late.

**Choice.** The key stays, and its server hands its other slots to their backups.

- **Finding them.** A shard already sampled one request in 32 for `OBJECT FREQ`. That sample now also feeds a Space-Saving table of 32 keys, which goes out with each latency report, four times a second.
- **When.** A shard is 85% busy, and hot keys are a quarter of its work. One report is enough, since a handover copies nothing and is as cheap to undo.
- **How much.** Busy time shows nothing beyond saturation. So the server gives up as much work as the keys have brought, which puts it back where it was, or else all that it owns.
  No backup is taken past 75%: under Zipf keys near capacity, one server is always the first to saturate, and emptying it would saturate the rest.
- **No way back.** A few costly requests look like little work, so the other goals would return the slots in 3 s. The server takes nothing until a minute after it was last saturated, or until the key cools.

The metrics count hot keys by server and do not name them, since `/metrics` is promised to show no keys.
