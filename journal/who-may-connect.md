# Who may connect

**The problem.** Whoever reached a peer port could join, pull every record or seal a tablet, and whoever reached the others could do
the rest. Closing them was not to cost a cluster without TLS anything on a request's path.

**TLS is a filter on bytes, not a kind of socket.** The plan had been to put OpenSSL inside `Socket`. Reading the callers ruled that
out before it was tried. `SSL_read` on a descriptor can keep decrypted bytes that epoll knows nothing of; `SSL_write` can need to
read, which spins a level-triggered loop that waits to write; and OpenSSL's socket code raises SIGPIPE, which a client library may
not do to its host. So `TlsSession` takes and gives bytes and does no I/O. The servers' streams, the client library and the blocking
tools share it, each with its own reads and writes; without TLS each pays a test of a null pointer. The price is one more copy of
what is received. Rights are one comparison in `Commands::Resolve`.

**Peers prove a secret, with or without TLS.** Client certificates alone would have been less code, but leave a cluster without TLS
open, and make anything that a company's authority signed a peer. Each side signs both challenges and the dialer's hello, under its
own label. With TLS the signatures also cover the connection's exported key, so a holder of some other certificate cannot relay them;
that is why peers need not check host names. The answerer signs first, which makes it one round trip, and lets any stranger collect a
signature to guess against: hence the least length of a secret. Without a secret the dialer waits for nothing, so that failovers
keep their timing.

**The HTTP library is not trusted with strangers.** cpp-httplib 0.11 limits each read's time but not a request's, and does not limit
the headers. `GuardedHttp` gives it a stream that does, and checks the token and the origin before routing, so no route can forget to.

Against DNS rebinding, allowing only the process's own `--host` would have refused `--at` by any other name. Names without dots
cannot be registered by an attacker, and the admin commands send a `Sec-` header, which no page can.

**Measured.** `./dev bench tls --servers 3 --threads 1 --generators 6 --keys 200000 --seconds 5 --no-disk`, three runs, with a load
average of 40 to 44 on 32 CPUs from other work:

| | keys a second | server CPU, µs a key |
|---|---|---|
| unpipelined, plain | 85,923 / 91,397 / 89,607 | 15.1 / 14.0 / 14.9 |
| unpipelined, TLS | 67,598 / 72,985 / 56,034 | 21.2 / 19.0 / 21.2 |
| 40-key batches, plain | 225,145 / 235,449 / 211,589 | 7.17 / 6.81 / 7.19 |
| 40-key batches, TLS | 202,155 / 185,915 / 220,286 | 8.52 / 9.07 / 8.00 |

The benchmark first compared only saturation. On that machine it made TLS anything from 0.7 to 5 times as fast as none, so it now
counts CPU time too. It has not been run on a quiet machine, nor has a move's tail been measured under TLS.

**What failed.** The first rolling upgrade over TLS broke the 2 s bound in its first two seconds. The checker
opens another connection whenever all of a pool's are busy, a connection that is shaking hands is busy, and one thread does all the
handshakes: so, by our reading, it buried itself. It now has one handshake at a time in each pool, and the unchanged test passed. `gimbal bench` shows
the same cost: it starts before its 160 connections are up, and with a warm-up of 0.1 s its first requests took 420 ms.

**Fuzzing.** Ten minutes each under ASan and UBSan, on the same busy machine, found nothing: client requests 1.6 M runs, servers' replies 2.8 M,
frames and handshakes 10.7 M, etcd's answers 8.6 M, messages into a shard or a coordinator 209,000, admin calls 26,000. The last two
build a whole shard or coordinator for each run, and were still finding new paths at the end. The fuzzer of messages lets a failed
`CHECK` pass, since peers are trusted not to lie. HTTP and TLS themselves are parsed by libraries, which were not fuzzed here.

## What the HTTP library sees

One request without a token, with a `Range` header of 4,000 ranges, ended any process whose threads had stacks of 2 MiB: the library
matches that header with a recursive regular expression before it calls any handler. Larger stacks or dropping that one header would
have mended only this case. The library also parses multipart bodies that way, and inflates a compressed body to any size. So we read
the head ourselves and pass on only the headers that our routes use, with a request line of at most 1 KiB. The library's queue of
accepted connections had no bound either. Ours holds 256 and serves the newest first, so that a probe does not wait behind silent ones.

That was not enough against a steady stream. With 100 new connections a second that each sent one byte, the newest was always the attacker's, it held
its thread for 2 s, and 0 of 6 probes were answered. More threads would only raise the rate that is needed. So one thread now polls all the waiting
connections, and a worker gets only a request whose head is complete. Asking a coordinator for the dashboard's largest script and never reading it had the same
effect, 0 of 6, so each socket's send buffer is now large enough for any answer that needs no token.

## Reloading

SIGHUP used to kill a server without a handover, and changing a password took two rolling restarts. It now reloads the users, the token and the
certificates. Every file is read and checked before anything changes, so a half-finished renewal leaves the old set in force.

Redis leaves a connection logged in when its password changes. Here it is closed at its next request, because a leaked password is the urgent reason
for a reload, and a planned change can list both passwords for a while. That costs each request one comparison of two integers. The peer secret is
not reloaded: processes would need to accept two at once.
