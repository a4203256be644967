# Matching a user's key patterns could get a server declared down

- Row: none
- State: fixed
- Found by: an independent model tester of logins and rights
- Cost: a request or a scan's page whose matching is estimated at over 30 ms, or a request over its user's `max-cost-ms`, is refused

One `EXISTS` of 128 long keys, from a read-only user with 20 patterns such as `~{*}:kind7`, held a shard for 0.5 to 0.8 s.

Keys were matched with an unlimited meter, before the request was metered or queued. So were the keys of a scan's reply, at servers and proxies alike.

Both now have a request's budget, and a server charges what they use to the turn. The proxy does so for requests. A pattern's final `*` no longer walks the rest of the key.

`test_matching_patterns_is_work_like_any_other` fails without the fix. `Guards.NarrowingAScanHasALimit` covers scans.
