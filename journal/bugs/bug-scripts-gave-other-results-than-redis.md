# Some scripts gave other results than in Redis

- Row: none
- State: fixed
- Found by: an independent model tester of data types
- Cost: each step of `pairs` looks for a metatable; not measured

| script | cause | fix |
|---|---|---|
| `return {big_number=…}` or `{verbatim_string=…}` gave an empty array | those forms were not known | they are written as in Redis |
| `math.randomseed(42)` gave other numbers, so seeded buckets changed | the generator was SplitMix64 | it is `lrand48`'s, as in Redis |
| `rawget(_G, 'cjson')` and `pairs(math)` found nothing | a read-only table is an empty view | the functions that read without metamethods see through it |

`test_scripts_and_their_commands_reply_as_in_redis` compares each with Redis, and fails without the fix.
