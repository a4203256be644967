# Handshakes off the shards

**The problem.** 4,000 pooled TLS clients sent one shard 7,000 requests a second, and closed any connection whose answer was 0.1 s late. After their network had failed for 2 s,
95% of reads were still failing 19 s later. The shard spent all its time on hellos, in the order of their arrival, so each was answered after its client had left.
[A queue for hellos](bugs/bug-a-burst-of-handshakes-held-users-up.md) had bounded a connected client's wait, but kept that order.

A handshake costs about a millisecond, so one core can let 4,000 clients in within 4 s, if none of that work is wasted.

| option | verdict |
|---|---|
| Newest first, on the shard | Not built. It should end the storm, but any request could wait for a whole handshake. |
| Threads of the idle scheduling class | Not built. Peers come in by the same ports, and on a crowded machine they would starve. |
| Move a whole `Stream` from one loop to another | Not needed. The thread peeks at the socket and takes only the handshake's records, so the first request stays in the kernel, with its time of arrival. |
| **Threads of their own, newest first** | Chosen (`node/server/handshaker`). A hello whose client has closed is dropped unread, and one that was answered is finished before any other is begun. |

With the server and its handshakes on *one* core, the same clients were all served again 4 to 5 s after the blip (one run, on a shared machine). They do not resume, so that is the gain of the order and the thread.

`./dev bench reconnect` closes all 4,000 connections at once, beside a bystander with 21,000 requests a second. Three runs in turn, on a quiet machine:

| | seconds until all are back: full handshakes | resumed | the bystander's p99 meanwhile, ms (0.3 to 1 at rest) |
|---|---|---|---|
| before | not within 8 | not within 8 | 34 to 45 |
| after | 3.2, 3.4, 3.4 | 2.3, 2.4, 2.8 | 42 to 84 |

**So the goal of 1.5 times for those who stay connected is missed.** In a timeline from a shared machine, the worst came in the first 0.4 s, while the shard closed the old connections.
Closing and accepting are still its work. The benchmark now reports that time apart.

**A wrong guess.** At first every hello was answered, and the clients' memory limit closed what did not fit. Four threads then answered a crowd faster than it could finish, and closed its
handshakes to answer more of it. Leaving 1 MiB free was not enough, since those who got in took it. Now a hello waits while half of that memory is in use,
unless it came a second after another was answered; so those who stall cannot keep later clients out.

## Resumption

A client gets one ticket, good for a week: it is given when a connection begins and needed when it ends, so OpenSSL's two hours would mostly have passed.
Only TLS 1.3 gets one. It exchanges keys again, whereas with 1.2 the tickets' key would open all recorded traffic. Each process draws its own key, and a new one at a reload.

OpenSSL marks the ticket of a connection that ends without `close_notify` as unusable, which is just the case that matters. So Gimbal's client keeps a copy.
