# The proxy changed the types of some replies

- Row: none
- State: fixed
- Found by: an independent model tester of the proxy and the C++ client
- Cost: `Reply` in the C++ client is 8 bytes larger; not measured

In RESP2 a nil array came as a nil string: from `LPOP` with a count, `ZMPOP` or a failed `TRANSACT`. In RESP3 the maps and scores inside a `TRANSACT` came as arrays and strings, and the nil of `ONCE`, whose reply is always in RESP2, came as RESP3's.

The proxy speaks RESP2 to the servers and converts. Its reader had one nil, and it converted only the commands inside an `EXEC`. Now `Reply` keeps the kind of nil, and `WriteReplyTo` follows what a command carries.

`test_replies_keep_their_types` compares the bytes from a server and from the proxy, in both protocols, in and out of `MULTI`.
