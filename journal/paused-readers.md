# A paused reader is not a vanished host

**Problem.** Clients' sockets had `TCP_USER_TIMEOUT` of 120 s, to free the connections of hosts that vanish. Linux also applies it to a window that stays closed. So a live client that left its replies
unread was reset without a word, after its writes had run: of 500 `INCR`s, 13 were answered.

| option | result |
|---|---|
| Keep the timeout, and log it | The client still loses its replies, and a library that resends counts twice. |
| Sweep all connections with `TCP_INFO` | Not built. It works on any kernel, but needs a sliced sweep in both servers and gateways. |
| Only keepalives, as Redis has | With output waiting, the kernel's 15 tries take 15 to 30 minutes. |
| **Keepalives, and those tries at most 10 s apart (`TCP_RTO_MAX_MS`)** | Chosen. Kernels before 6.15 lack the option, and behave as in the row above. |

With a filter that dropped all of a client's input, a server and a proxy each gave it up after 123 s when it was idle, 116 s with a reply in flight, and 126 s with a closed window.

The kernel also drops the unsent output of a closed socket after some minutes, and sooner with that option. So a connection that has ended, as after `QUIT` or a half-close, now stays open until
the kernel has sent all. A client that half-closed and then slept for six minutes got every reply.

Peers and HTTP keep the old timeout: there a reader that stops is a fault.
