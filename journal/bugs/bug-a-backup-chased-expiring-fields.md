# A backup chased expiring fields and keys

- Row: C6
- State: fixed
- Found by: an independent model tester of the core
- Cost: none measured

While a field expired in every round trip, `HLEN` at a backup waited 1.5 s and got `TRYAGAIN`. So did a script that read keys as they expired. Each run met a new expiry, and asked the owner to log it.

Only `MGET` and its like went on as of their first run, because a remaining life counted from that time would be too long. Now every read does, and `TTL` and `HTTL` count from `Transaction::Present()`.

The tests are the stories `a-backup-counts-a-hash-whose-fields-keep-expiring` and `a-script-at-a-backup-chases-no-expiring-keys`. `a-held-read-shows-no-longer-life-than-was-given` guards the count.
