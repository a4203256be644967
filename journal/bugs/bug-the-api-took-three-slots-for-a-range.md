# The admin API took three slots for a range

- Row: none
- State: fixed
- Found by: an independent model tester of access
- Cost: none

`POST /v1/moves` with `"slots": [100, 9000, 9001]` got 200, and moved 8,901 slots.

The JSON library reads a pair from any longer list, and stops reading a body at a zero byte. Both now get 400, in every request. `test_the_api_refuses_malformed_requests` shows it.
