# A gateway applies the guards, and proves the peer secret

## The problem

The proxy had one login for all its clients, so servers could apply no user's `max-rate`, `max-cost-ms` or `batch`. It also sent that password to whoever had a server's address.
A gateway in every server is the main way in, so it must hold every guard, and must still let many clients share a packet.

## Options

None was measured; the counts are for 60 servers.

| | connections from one gateway thread | verdict |
|---|---|---|
| One login for all | 60 | Loses the limits and the classes of work. |
| A client for each user, with that user's password | 60 for each user | Exact, and servers of 0.3.0 accept it. But users share no packets, and passwords travel. **Kept as the fallback.** |
| The user's name with each request | 60 | More bytes and a look-up for each key. A server leaves whole sockets unread by class, so batch jobs would still need their own. |
| The peers' mesh | 0 | Its links drop messages when full, and carry the log and the pings. |
| **Check at entry; a lane for each class and limit of cost** | 60 for each class in use | **Chosen.** Rights, patterns and rate need no data, and scripts already carry their user's patterns. |

## The proof

A challenge each way, signed with the peer secret, on the clients' port. It costs one round trip for each connection. The peers' handshake was not reused, since its frames would hand the connection to the mesh.

- The server signs first, so a stranger at a dead server's address gets a nonce and nothing else.
- The signature covers the address that was dialled, and a server signs only for its own. Otherwise that stranger could pass the challenge on to a live server, and be let in there.
- With TLS the certificate must name the host, as for any client. So the signature is not bound to the TLS session, as the peers' is, who check no names.
- Only a gateway that has users gives the proof. One server started without its users file would otherwise open the whole cluster.
- An empty secret proves nothing, so a cluster with users and no secret uses the fallback.

The fallback is chosen by the versions in the gateway's own map, and not by a server's answer: a stranger could otherwise ask for a password by pretending to be old.
So a gateway listens only once its server has a map.

## What is left

`max-rate` is for each server, so a user who connects to every gateway gets 60 times as much, as one who goes direct does.
