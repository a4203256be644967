# node-redis gets errors in a drain

- Row: none
- State: open
- Found by: an independent model tester of stock libraries
- Cost: none

When a server's last slots leave it, it leaves `CLUSTER SLOTS`. node-redis 6.4 then destroys that connection at its next load of the map, and fails what is in flight there with `Disconnects client`. It goes on sending there until that moment.

These ways out were weighed by reading the library. None was built.

| option | why not |
|---|---|
| List the server as a replica | Without `useReplicas` the library ignores replicas. |
| List it with an empty range, for a while | The client keeps it among its `masters` until some later redirect. Its scans and flushes would then go to a server that has been stopped. |
| Leave it one idle slot for a while | The same, and the errors remain for clients that use that slot. |

Clients of the proxy do not see it. `node_redis_gets_errors_in_a_drain.py` shows it.
