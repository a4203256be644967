# One busy writer stopped expiry in its tablet

- Row: none
- State: fixed
- Found by: an independent tester
- Cost: under such a writer the log now also carries the deletions, which was not measured

One connection streamed `SET k v PX 100` with 1,024 requests in flight. Under 5,000 keys were alive, but servers of 128 MiB held 294,000, and after 7 to 12 s every write got `OOM`.

The owner logged the deletions of expired keys only while fewer than 256 entries were pending, and it counted the clients' entries too. One connection may have 512.
It now counts only its own. `KeysExpireThoughAWriterKeepsManyEntriesPending` fails without that.
