# Fitting where people deploy it

A reading of the code against etcd, Linux and other stores' bug reports found a fault at nearly every edge. Each has a test in
`tests/test_deployment.py` or `tests/test_etcd.py`.

## HTTP: Boost.Beast's parser, and no library's sockets

cpp-httplib 0.11 could not parse a chunked body with a trailer, which is how etcd sends every error, so all refusals were logged as "no
answer". It also acted on headers before any handler could check the token, so each request's head was filtered and rewritten for it.

| option | verdict |
|---|---|
| libcurl for calls, and libmicrohttpd to serve | Not built. That is two libraries, each with its own sockets and TLS set-up, and Debian's libmicrohttpd uses GnuTLS. The certificate checks and the bounds on strangers would be written a second time. |
| Beast's parser over `BlockingStream` and `TlsSession` | **Chosen.** It does no I/O and interprets no header, so the filter went, and there is one TLS set-up. One source file includes it. |

The reading thread now takes a request's body as well as its head, so a worker never waits for a stranger.

## etcd

- **Compaction.** The advice was to leave it to etcd. But etcd's default is never to compact, and an idle coordinator writes ten
  revisions a second, so a default etcd would fill. An etcd with no other keys is compacted as before. A shared one keeps a day. That
  day's wait has not been run; the test shows only that the history is left.
- **Its election timeout** cannot be read through the API. So the coordinator reports an outage of 900 ms or more that ended in a new Raft term.
- **Client certificates.** With authentication on, the gateway refuses one that has a common name. Nothing of Gimbal's reads that name, so the documented certificates no longer have one.
- The tests use 3.4.23. Those of etcd also pass with 3.5.30. Neither Debian nor conda-forge has 3.6, which is untried.

## Names

A server needs a connection to *every* coordinator of a name, and not merely a way to try the next. `CoordinatorDirectory` gives each
address a number that it keeps. The first draft overlooked one coordinator with two addresses: it closes a shard's older connection when
a new one comes, so the two would have closed each other without end. It now keeps the older one open and ignores it.

A server listened on the first address of its `--host`, and its peers dialled the first of *their* answer, which name servers shuffle. It now listens on the lowest that
its machine has, and a dial that fails puts that address last. Taking the addresses in turn at every dial would have been simpler, but would fail dials that succeed today.

## Logging in by a certificate

Taking a certificate's common name for a user's name would have let in whoever the authority had ever signed for as `default`, after an upgrade and with no change of any file.
So a user's line must say `cert=NAME`, and only then does TLS ask clients for a certificate. A bad one fails no handshake, since its holder may have a password.

## Left as they are

| mismatch | why |
|---|---|
| No watchdog for systemd | A hung server is replaced within a second anyway, and `/healthz` shows it. Killing one that was only paused would throw its copies away. |
| `CLUSTER SHARDS` calls a filling member `online` | Health is a node's, and that node serves its other slots. Clients would shun all of them. |
| `gimbal_last_move_info` has free text, and a value other than 1 | 0.1.0 documented it so. It is one series, which each move replaces. |
| A file's last page is written through the cache, and later directly | One thread does both, and syncs the page in between, so no dirty page ever lies under a direct write. |

## Settings

They were read as TOML, and the pieces glued with commas. A second `data-dir` could mean "replace" or be a slip, and the wrong guess starts
a server empty, so it is refused. So is an empty value. UTF-16 is refused by name, not decoded.

## Memory

The default under a limit is four fifths of it, or 192 MiB less if that is smaller: the process may pass its budget by a tenth, and a small
budget does not cover the 190 MiB that `docs/sizing.md` measured. With no limit it stays 4G, since the machine may be shared.

## What was checked of the containers

| what | how far it has been checked |
|---|---|
| The `Containerfile` | Its `RUN` step was run in a folder made by `debootstrap`. The program there, as the image's user, ran an empty cluster through a move. No image was built. |
| The Compose file | `docker compose config` accepts it. A test runs its command lines on separate hosts, and gets a working cluster. |
| The manifests | Kubernetes 1.34's API server accepts them, with strict validation. |
| Their command lines, credentials and probes | A test runs them on separate hosts. It rolls every StatefulSet and crashes a server, under [the history checker](../docs/promises.md). Each pod comes back at a new address. |
| Scheduling, disruption budgets, volumes, security settings, and the copying of the zone's label | Not run. |
| Kubernetes's DNS | Not run. In the test a name changes its address at once, where a real cluster may give the old one for some seconds. |

The tests are in `tests/faults/test_containers.py`, and read the files that you would apply.

Servers, coordinators, etcd and the Job each have a secret of their own. Only a coordinator's key opens etcd, and the servers' token opens only their metrics.
