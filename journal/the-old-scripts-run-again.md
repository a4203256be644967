# The scripts of the bugs found in 0.2.0, run again

Each bug that was shown on real processes up to 0.2.0 had a script. The fixes had each been tried against their own, but the set had never been run whole against the result.
All 290 were run once against d278499b, four at a time, on a machine with two to three runnable threads for each core. 270 passed, 9 showed their bug, and 11 gave no verdict. No bug came to light that the README lacked.

## Still shown

| what the script showed | known issue |
|---|---|
| 7 of 804 reads on a slow link took over 2 s. | F4 |
| Hoarders of `WATCH` got an innocent client closed. | C3 |
| Copies of 100,000 elements were refused. | its script is in `tests/open` |
| `FLUSHALL` gave up early between zones. | the same |
| A full server refused `HEXPIRE`. | the same |
| GLIDE reordered a batch after a crash. | the same |
| ruby-redis's scan missed a primary that left. node-redis's got an error. | the same |
| redis-py's asyncio client counted twice in a move. | the same |
| redis-py with threads swept past a primary. | J32 |

## No verdict

| the script's subject | why | then |
|---|---|---|
| `WAITAOF` made a returning backup lose writes | A `SET` got no answer. The script drops packets by port, and a client's connection can have the same local port as one of the server's. With few ports to choose from, exactly that connection went unanswered. | It passed three times of three. |
| A drain beside a starved repair crashed the coordinator | The balancer made no room in the time that the script allows. | It passed. |
| Two lost machines stopped writes for 30 s | The machine was too busy. | It passed. |
| Two crashes in a restart gave `CLUSTERDOWN` | Loading took too long. | It showed what is left of F15: 2.8 s, with no `CLUSTERDOWN`. |
| The example of `CLUSTERSCAN` never ended | The example now makes its own client. | Adapted, it passed. |
| An accepted loss left copies that differ | The admin API now asks to wait, and for a salvage. | It passed with `gimbal accept-loss --salvage`. |
| `gimbal recover` could not be run again | It sends a field that is gone. | It passed without that. |
| Retired servers delayed a failover | Their machines [count for an hour](bugs/bug-retired-servers-delayed-a-failover.md), so the cluster is not called healthy. | It passed when it waited for `replicated`. |
| A move from overloaded servers never ended | It reads a metric that is gone. | It passed without that, but the move ended after 2 s of load, which shows little. `story/pulls-that-wait-long-keep-their-progress` has the case. |
| A member that returned after an accepted loss split the copies (two scripts) | Both need a new owner that is ahead of backups which are still filling, and did not find one when adapted either. | `story/a-donor-that-returns-after-a-loss-fills-no-backup` and `story/a-donor-that-returns-after-a-loss-stays-given-up` have the case. |
