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

## The rules in 0.4.0

### Guards

A server's gateway has that server's TLS, [users](#limits-on-users) and `--no-scripts`, and SIGHUP reloads them for both. It checks rights, key patterns and `max-rate` before any part of a request leaves.
The server's own ports and its gateway share one allowance, and a command that spans slots counts as one for each key.
`batch` and `max-cost-ms` go with the request: each such class has its own connections to the servers.

Gateways and servers prove the peer secret to each other, and no password travels between them. There are two exceptions, in which a gateway logs in as each of its users with that user's password:
while any server of 0.3.0 is up, and in a cluster that has users but no `--secret-file`. A gateway whose server has no users file logs in nowhere.

### Limits on users

A read-only user cannot write, nor run `FLUSHALL`, `FLUSHDB`, `SLOWLOG RESET` or `GIMBAL DIGEST` (which holds other requests up);
it gets `NOPERM`. `AUTH` with only a password means the user `default`.

A line may go on with more words, as in `ads read-write PASSWORD +@scripting ~ads:* ~shared:*`. A password may not read as one of them, and so may not begin with `~`.

| word | meaning |
|---|---|
| `+@scripting` | The user may send [Lua scripts](../docs/commands.md#lua-scripts). Without a users file anyone may. `--no-scripts`, on servers and proxies, refuses them from everybody. |
| `~PATTERN` | The user may use only keys that match one of its patterns, which are those of `SCAN`. They hold in transactions, in scripts and through a gateway, and a scan lists only such keys. |
| `batch` | Its requests [yield to all others](../docs/clients.md#overload-and-batch-jobs). |
| `max-rate=N` | Each server, with its gateway, runs N of its commands on keys a second, and a second's worth at once. The rest get `TRYAGAIN`. A transaction counts as its commands; one with more than are left runs whole, and the user then waits until it is paid for. |
| `max-cost-ms=N` | A command on keys, a transaction or a script that is estimated to take longer than N ms, from 1 to 30, gets an error and changes nothing. |
| `read-deadline-ms=N`, `split-multi=yes`, `ordered=yes` | [Its options at gateways](../docs/clients.md#options). |

A user with patterns cannot run what reaches everybody's keys: `FLUSHALL`, `SCRIPT FLUSH`, the slow log, and the commands behind `backup`, `restore`, `import`, `export` and `flush`.
Teams still share memory, and `DBSIZE` counts all their keys. They also share the names of `ONCE`, so draw client ids at random: a request is refused if another has used its name for other keys.
