# Reads over datagrams

**Problem.** About half of a busy server's time is the kernel's, for clients' packets. A bare prototype with no store had 2.3 times Gimbal's rate over UDP.
The rule was to keep datagrams only if a whole server, with encryption, gains 1.3 times.

**The trial** is commit 99b8d00a. It bounds the gain from above: *all* of the client's bytes go in datagrams, writes too, with `recvmmsg` and `sendmmsg` and OpenSSL's AES-128-GCM.
It has no handshake, no recovery from a loss and no overload control. The TCP beside it was not encrypted, which is the default.

`./dev bench writes auctions/gimbal/80K …`, on a quiet machine: three servers of one shard, 500 clients, one write in nine. Each cell has three runs of 1.5 s, taken in turn.

| keys a second for a shard | reads' p99 over TCP, ms | over UDP | % CPU for the reads alone, TCP | UDP |
|---|---|---|---|---|
| 56,000 | 0.9, 0.7, 0.6 | 1.2, 0.4, 0.5 | 51, 52, 48 | 50, 48, 50 |
| 80,000 | 20, 14, 1.5 | 2.1, 0.6, 0.8 | 65, 65, 61 | 61, 60, 56 |
| 100,000 | 191, 42, 18 | 12, 1.3, 11 | 75, 76, 68 | 69, 69, 72 |
| 125,000 | 813, 702, 393 | 25, 24, 29 | 87, 81, 72 | 78, 76, 75 |

Reads take at most a tenth less CPU. The highest rate within 3 ms is about 70,000 over TCP and about 90,000 over UDP, but the steps are too coarse to say more than 1.3 times, give or take 0.2.
Beyond that rate the tails do not compare: over TCP the server [puts some clients off](leaving-sockets-unread.md) to keep the rest on time.

**Removed.** Even the bound only just reaches 1.3. A real one would keep writes on TCP, and so two sockets and two sessions for each client, and would add what the trial lacks. The goal of 150,000 is out of its reach too.

**Our wrong guess** was that the prototype's gain would carry over. Three causes are likely, though we did not measure them apart: a real read has work that the prototype lacked, the cipher adds some,
and a busy TCP connection already carries several requests in a packet. With TLS on the other side, datagrams would look better.
