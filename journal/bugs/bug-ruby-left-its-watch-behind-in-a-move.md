# ruby-redis left its watch behind in a move

- Row: none
- State: partly fixed
- Found by: an independent model tester of clients
- Cost: a second round trip for reads of a slot that has left, on a connection that still has such a watch there; a test for each request. Not measured

In cluster mode, ruby-redis 4.8 watched a key, and the slot moved. Its next `GET` followed `MOVED`, which changed its map. So its transaction went to the new owner, unwatched, and overwrote another's write. It sends no name, so its `WATCH` is not refused.

The library holds its lock throughout `watch`, so only its own commands change its map. The old owner now has a member answer that connection's reads of the watched slot, as a replica's address does.
The `EXEC` then stays on its connection, gets nil, and the next `WATCH` is redirected. This is done for a connection with no name that spells `watch` in lower case and has not sent `KEEPS-WATCH`, so that other clients still get `MOVED`.
The test is `test_a_read_does_not_lead_ruby_away_from_its_watch`.

| rejected by reading | why |
|---|---|
| `ASK`, which does not change the map | The documents say that it is never sent, and the library reloads its map if it does not know the target. |
| Refuse that `WATCH` | A plain client of ruby-redis, and `redis-cli`, send the same bytes. |

## What is left

A write or a second `WATCH` between the first and its `MULTI` still gets `MOVED`, since only reads can be relayed. By reading, the watch is also lost if another slot's `MOVED` names a server that the library does not know.
[Passing requests on](../passing-requests-on.md) has since mended these, for writes and a second `WATCH` too.

An independent model tester showed a price of the fix. The library cannot send `UNWATCH` in cluster mode, so after a watch with no transaction its reads of that slot are relayed for good. If that server is drained and stopped, one read fails.
A lost watch is worse, so the fix stays. `ruby_reads_stay_at_a_drained_server_after_a_watch.py` shows it.
