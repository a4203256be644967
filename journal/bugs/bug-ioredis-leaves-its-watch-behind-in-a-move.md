# ioredis in cluster mode leaves its watch behind when the slot moves

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: a server refuses `WATCH` from ioredis and GLIDE, unless the connection has sent `CLIENT CAPA KEEPS-WATCH`

ioredis sends `WATCH` to the slot's owner, and later sends `MULTI` to `EXEC` to whichever node its map then names. If the slot has moved in between and the client has learnt of it,
the transaction reaches a connection that has no watch. It is applied, and overwrites whatever was written meanwhile. That needs no fault, and the balancer makes such moves.

If the transaction goes to the old owner, all is well: its commands are queued without `MOVED`, and `EXEC` gets nil. We looked for a way to cover the other case, and there is none at the server:

- The old owner could keep `MOVED` from a connection that has watches. But a `MOVED` for any slot, from any node, makes ioredis load the whole map. In the test the client has only reloaded its map,
  and sends nothing on the watching connection between `WATCH` and `EXEC` that concerns the slot.
- The new owner could refuse the transaction. But it gets the very bytes of one that never had a watch, and nothing links two connections of one client. It would have to answer nil to unwatched transactions, which never fail so.
- The old owner could close the watching connection. By reading, ioredis connects again without telling its caller, and that loses the watch too.
- The old owner could tell the new one which client addresses have watches open, and the new one could fail their unwatched transactions. But ioredis never ends the watch that it left behind, so nothing says when to stop,
  and other programs at that address would have sound transactions refused. An owner that crashes tells nobody. We did not build it.
- A move could wait until no watch is open in its slots. A busy tablet has no such moment, and one idle connection could stop a drain. We did not build that either.

Use `SETV` with `IFVERSION`, or [the proxy](../../docs/clients.md#the-gateway), where a watch holds across moves. Another tester found that valkey-glide does the same.
We did not try the other libraries, nor Redis Cluster, whose watches also belong to one connection.

## The fix: refuse the watch

Both libraries name themselves with `CLIENT SETINFO`, so a server refuses their `WATCH`, with an error that names the ways out. The proxy takes it as before. ioredis has one name in and out of cluster mode,
so a connection that will carry its own `EXEC` says so with `CLIENT CAPA KEEPS-WATCH`. `tests/clients/test_watch.py` shows all that with both libraries.

A caller may ignore the error. Its next `EXEC` for that slot then gets `EXECABORT`. Nil, as after other failed watches, would have its loop start over for ever. A node that does not own the slot redirects the `WATCH` before it refuses it;
otherwise the transaction would go to an owner that had seen nothing.

Two cases are left, which no server can tell from a transaction that never had a watch:

- The caller ignores the error, and the slot moves before its `EXEC`. Such a program commits nothing at any other time, so its first test shows the mistake. A mark in the slot, written by the refused `WATCH`, would follow the move.
  But it would have to fail every transaction of these libraries in that slot, those of sound programs too, and for an unknown time. We did not build it.
- The library sends no name: ioredis with `disableClientInfo` or in older releases, and its fork iovalkey 0.4. Those were [later known by their first request](../watches-that-libraries-lose.md).
