# Handing a gateway's clients over, and spreading them by load

## When a server stops

A plain client has one connection. If the gateway simply stops reading, whatever crosses the end of that connection fails, though it was never run.

| option | verdict |
|---|---|
| Stop reading, answer the rest, close: what the proxy does | Kept for the proxy, whose client has nowhere else to go, and as the last step. |
| Keep the sockets open across a restart | Helps no lasting stop and no TLS client, and clients would hang while the disk loads. Not built. |
| Close in the same packet as a reply that leaves nothing unanswered | **Chosen.** A pool that checks a connection before it uses it never sends into the end. A client that pipelines without pause has no such moment. |
| Redis's `MOVING` push | **Chosen**, for those who ask. node-redis 6.4 does by default, and followed a round of four restarts from one address with no error. Other libraries were not tried. |

node-redis keeps the new address for good, and waits without end if it cannot reach it. A client behind a load balancer may reach no server by itself, and a gateway cannot tell.
So beyond loopback `MOVING` needs `--announce-gateway`, by which the operator says what clients can reach.

Other gateways count as a server's clients, so it always stays for the 5 s in which it redirects those. That is left so: a load balancer needs the time to notice `/readyz`.

## Threads

GLIDE opens two connections to a node and works on one. Dealt by count, the busy ones met on half of a server's threads.
The figure is the busiest of eight threads against the mean, on each of four servers, with 96 clients that first connect and then read.

| | |
|---|---|
| Deal by count, with random ties, and let a working connection weigh four | 1.3, 1.6, 1.3, 1.3: no better than chance, since nothing is known when they connect |
| **Place it again at its first request on a key** | 1.1 on all four |

A shard's session has little state until then, which is why a stock client's moves at that moment and never later.

A gateway's session has little state between any two requests, and so has a multiplexed one at a shard. The latter matter most: a server has one from each gateway, and only those of its own zone carry reads.
So threads compare their keys every 250 ms, and the busier gives such connections away.

## The rules in 0.4.0

### Stopping a gateway

A server that stops fails its `/readyz`, and goes on serving until its tablets are handed over, and then for the 5 s in which it redirects other gateways. Its gateway then refuses new connections, and hands its clients over:

| client | what it gets |
|---|---|
| one that sends `CLIENT MAINT_NOTIFICATIONS ON` in RESP3, as node-redis does by default | A `MOVING` push with the address of another gateway, in the same zone if there is one, and 5 s to go there. Beyond loopback this needs `--announce-gateway`, since a client behind a load balancer may reach no server by itself. |
| any other | The end of its connection, in the same packet as a reply that leaves nothing unanswered and no transaction open. A pool that checks its connections, as redis-py's does, dials again and no request fails. Give it a load balancer, or a name with several addresses. |

In a restart that [keeps its memory](keeping-memory.md#kept-memory) it does not stay for those 5 s, and new connections wait for its next process.
Connections that have had no such moment after 1 s are ended as below; in a restart, also those that have been silent for 1 s. **A server that hangs stalls all its gateway's clients**, so give them a short timeout and a second address.

On SIGTERM a proxy answers the requests that it has read, ends each connection in good order, and exits.
A connection that has a watch is served until its `EXEC`, for up to one timeout; a `WATCH` that comes too late for that gets `ERR`.

What has no result one timeout later gets an error, even if it waited behind its own connection's large replies.
The rest of a pipeline is not run, so the writes that got no reply were not applied, provided that the client takes its replies within the timeout and one more second.
