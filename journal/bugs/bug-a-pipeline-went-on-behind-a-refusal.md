# A pipeline went on behind a refused command, which the library then repeated

- Row: none
- State: fixed
- Found by: an independent model tester of stock libraries
- Cost: after `TRYAGAIN`, a connection's other commands in that slot may be refused for 0.3 s more, and with ioredis its caller sees that; the work for each request was not measured

In a burst of large writes, the owner refused a `SET` for lack of room to wait, and ran the `EXPIRE` behind it. redis-py repeated the `SET` and reported success for both, so the key never expired.
Over a user's `max-rate`, a `DEL` was refused, the `HSET` behind it got the next token, and the repeated `DEL` deleted the new hash.

Each request was judged alone. Time-outs and the proxy had the same mistake. Now [a refusal stops what depends on it](../a-pipeline-stops-at-its-first-refusal.md).
ioredis repeats refused commands in any order, so it is invited to repeat only one of them: `IoredisIsInvitedToRepeatOnlyOneOfTheRequestsThatDependOnEachOther`.

The tests are `NothingInItsSlotRunsBehindAWriteThatFoundNoRoomToWait`, the story `no-request-runs-behind-a-refused-one`, `test_a_pipeline_over_its_users_rate_is_applied_up_to_its_first_refusal`
and, for the proxy, `test_nothing_on_a_key_runs_behind_a_request_that_may_be_repeated`.
