# The work that did not land

Commit 67cd2af holds a large body of features and speed work, made on top of 3e19b13. CI refused it, because two crashes in the largest map took 11 s to survive.
The next commit, cabdf9f, restores 3e19b13. We then read that work for the bugs that it had found or fixed, and brought over only their fixes, tests and journal entries.

## Bugs of 3e19b13 that it had fixed

| bug | here |
|---|---|
| A full member that returned asked for the room to hold each slot twice. | [fixed](bugs/bug-a-returning-member-asked-for-twice-the-room.md) |
| Servers that were full of loaded copies seemed to have no room. | [fixed](bugs/bug-loaded-copies-looked-like-no-room.md) |
| One part of a move waited for another that lacked memory. | [fixed](bugs/bug-a-move-waited-for-its-own-memory.md) |
| A fill never heard its size, or went on without it, and took the room to serve. | [fixed](bugs/bug-a-fill-never-heard-its-size.md) |
| A new copy was saved before its epoch. | [fixed](bugs/bug-a-new-copy-was-saved-without-an-epoch.md) |
| A trickle of late answers hid a broken link. | [fixed](bugs/bug-late-answers-hid-a-broken-link.md) |
| One lost priority pull slowed the next donor. | [fixed](bugs/bug-a-lost-pull-slowed-the-next-donor.md) |
| A read of very many absent keys never ended. | [fixed](bugs/bug-absent-keys-aged-out-during-a-read.md) |
| A move across a link that was known to be broken paused its slots. | [fixed](bugs/bug-a-move-across-a-known-cut-paused.md) |
| A returning server was recalled across a cut link. | [fixed](bugs/bug-recalled-across-a-cut-link.md) |
| A crowd delayed another client of the proxy by seconds. | [fixed](bugs/bug-a-crowd-shut-a-client-out-of-the-proxy.md) |
| A full server closed an innocent client. | [fixed](bugs/bug-hoarders-got-an-innocent-client-closed.md) |
| `INFO` said that no key expires. | [fixed](bugs/bug-info-said-that-no-key-expires.md) |
| `SLOTLOAD` stored a hash with a field twice. | [fixed](bugs/bug-slotload-stored-a-hash-with-a-field-twice.md) |
| A client that is polled seldom never connected to a name. | [fixed](bugs/bug-a-client-that-polled-seldom-never-connected.md) |
| Operators' moves starved a drain. | fixed, as row P25 of [the index](bugs/README.md) |
| Three tests had races. | [fixed](bugs/bug-three-tests-had-races.md) |
| Entries filled a slow link, and pings waited behind them. | Its send window was not brought over, since the failover of 11 s came with it. [This is open](bugs/bug-legal-requests-made-a-link-look-broken.md). |
| A server whose link carries 1 Mbit/s answers late. | Its change cut 854 late answers to 319, and was not brought over. This is open, as row P5. |

## What it found and did not fix

| what was seen | here |
|---|---|
| Repairs crawled on servers that lacked CPU time. | Rows H5 and H6. |
| A full cluster refused deletions through the proxy. | [Fixed](bugs/bug-a-full-cluster-refused-deletions-through-the-proxy.md). |
| A server that joined just after `gimbal shutdown` kept running. | [The command now fails](bugs/bug-shutdown-forgot-a-server-that-crashed.md) if one starts while it runs. |
| At full size, a backup served a key 65 ms after its expiry. | The machines' clocks differed by about 80 ms, and expiry is as exact as they are. It is no bug. |
| At full size, stolen CPU time gave 118 verdicts of limping in 22 minutes, and eight servers were replaced. That filled the spare, held up a drain and overtook a move. | [Reproduced, and open](bugs/bug-stolen-cpu-time-passes-for-limping.md). |
| At full size, Gimbal's client sent nearly every read twice when its own machine lacked CPU time. | Not reproduced, and not fixed. A client that was stopped for 75 to 94% of the time, in four patterns, sent 2 to 4.4% of its reads twice, which is within its share of 5%. |
| Between machines, some shards' windows stayed at 4 KB beside others of megabytes, so a move was slow. | We have not tried to reproduce it. A repair now has a floor under its rate (H6). |
| Lettuce cannot read from replicas, and ruby-redis gets `MOVED` on an idle cluster. | Its remedies were a new form of `CLUSTER NODES` and a new flag, and were not brought over. No answer is wrong. `lettuce_finds_no_replica_to_read.py` and `ruby_redis_is_redirected_on_an_idle_cluster.py` in `tests/known/scripts` show them. |
| A full server of 256M or 512M takes 1.32 or 1.14 times its `--memory`. | Not fixed; [the manual](../docs/installing.md#sizing) and `--help` say to allow for more under 2G. |

Its other bugs were in code that only it has: collections, scripts, the second flow controller and the import that follows Redis.

Two tests in `tests/known/test_clients.py` show the trouble with the libraries.
They run neither library, but imitate how that work found each to choose a node. In the first, 100 of 100 reads found no replica. In the second, 277 of 500 writes got `MOVED`.
