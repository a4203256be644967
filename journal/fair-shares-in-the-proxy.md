# Fair shares in the proxy

## The problem

The hostile-client test sends every command at its largest from 200 connections, while one innocent client writes and reads a short value. Through the
proxy that client got no error, but waited up to 14.7 s, and 20 s in earlier runs. Against a server directly it waits about 0.1 s.

We timed the innocent client in each attack. Later we also timed a `PING`, which the proxy answers itself, and a client that went straight to the server.
The waits had three causes.

| cause | change |
|---|---|
| All clients shared one connection to each server. A server stops reading a connection while one costly read of it runs, so a short request waited behind 200 large ones. | Large requests use a second connection. |
| The library read a socket until it was empty, and parsed a long array again from its start after every 64 KiB. | It reads at most 1 MiB of a socket in a poll, and scans each piece once. |
| A turn of the proxy spent tens of milliseconds on replies, and then 200 µs on input. So a `PING` behind 200 other readable connections waited 1.3 s. | Input gets as much time as the replies took, and connections with megabytes to send take turns within 1 ms. |

## Which requests are large

A request of 20 bytes can have a reply of 16 MiB, so the proxy cannot tell in advance.

| option | verdict |
|---|---|
| Judge each client by its earlier replies. | Not built for this purpose. A crowd of new connections has no history, and a hostile one can build a good history first. |
| A connection to each server for each client. | Not built. It gives up the one message to each server, which is the proxy's purpose. |
| The server says so. After `GIMBAL MULTIPLEX SMALL` it answers `LARGE`, and the library asks again on its second connection. | **Chosen.** The meter already stops such a request before it has done the work, so every command is covered. A large reply costs one more round trip, so the library does this only when asked to. |

History does limit how much each client has in flight: about 4 MiB of expected replies, and an equal share of 2,048 requests.

## Fairness made the attack longer

The first version **failed the test**: one attack passed its limit of 60 s. That attack asks for over 200 GB. It had ended earlier only because the proxy ran
out of memory and closed most of the connections. With each connection bounded, fewer were closed, and the proxy went on serving the rest. Their requests never
timed out, because a request's time started again whenever it had waited for its own connection's large replies.

That exception is right for a lone client with a long pipeline, and wrong for a crowd. Now each wait is divided among the connections that were waiting, and
the others' part counts against the timeout. We first divided it by the bytes of the replies. Then a read that waited behind costly writes with short replies seemed to wait for itself, and one attack took 43 s.

## Measured

One run of each, with `--timeout-ms 30000`, on 32 cores at a load average of 40 to 120.

| version | slowest innocent answer | longest attack |
|---|---|---|
| before | 14.7 s | 25 s |
| a second connection, and bounded shares | not recorded | over 60 s |
| and waiting for others counts, by bytes | 2.7 s | 43 s |
| the same by connections, and large output takes turns | 1.2 s | 35 s |
| and input gets equal time | **0.25 s** | 32 s |

The longest attack now ends at about the timeout, whatever the machine's speed. The proxy's peak memory was 198 MiB of its 256. In a profile of such a crowd, most of its time went to copying and to page faults for large buffers.

## Scripts that name no key

The proxy runs these itself, and at first gave each its full 30 ms at once. With 100 connections that each sent three endless loops, another client's `GET`
took 9.2 s, while a server under the same attack answered within 61 ms. The proxy now does as a server does: it tries the command with a short budget, and
then queues it. Refusing such commands beyond some rate would have been simpler, but would fail an application that loads several long scripts as it starts.
