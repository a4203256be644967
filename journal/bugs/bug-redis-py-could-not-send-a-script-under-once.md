# redis-py could not send a script under `ONCE`

- Row: none
- State: fixed
- Found by: an independent model tester of clients
- Cost: redis-py in cluster mode asks `COMMAND GETKEYS` before each `ONCE` command, which is one more round trip

`ONCE … EVAL` ended in `TTL exhausted` in a healthy cluster, and so did `ONCE` before `BITOP` or `LMPOP`. `COMMAND` gave the sixth word as the key, so the library routed by the script's text, also after each `MOVED`.

`ONCE` now has the flag `movablekeys`, and `COMMAND GETKEYS` gives the keys of the command that it carries. `Once.ClientsAreToldTheKeysOfWhatItCarries` shows it.
