# Strangers' TLS key updates stalled a shard

- Row: none
- State: fixed
- Found by: an independent model tester of logins and rights
- Cost: a callback for each TLS record; not measured

120 strangers each sent 54 KB of TLS 1.3 key updates, and a user waited about 2 s for a `PING`. `SSL_read` derived keys for each one, on the shard's thread and outside any meter.

A session now has credit for eight hellos or key updates, and earns one more with each KiB of data. Without credit it reads no further, and ends. That is in `TlsSession`, so it holds on the ports
of clients and peers, and at the proxy. A fixed count was rejected, since some libraries update their keys after so many bytes.

`TlsTest.KeyUpdatesMustBeEarnedByData` fails without the fix.
