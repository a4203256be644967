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
- The tests use 3.4.23. 3.6 could not be installed, and is untried.

## Names

A server needs a connection to *every* coordinator of a name, and not merely a way to try the next. `CoordinatorDirectory` gives each
address a number that it keeps. The first draft overlooked one coordinator with two addresses: it closes a shard's older connection when
a new one comes, so the two would have closed each other without end. It now keeps the older one open and ignores it.

A server listened on the first address of its `--host`, and its peers dialled the first of *their* answer, which name servers shuffle. It now listens on the lowest that
its machine has, and a dial that fails puts that address last. Taking the addresses in turn at every dial would have been simpler, but would fail dials that succeed today.

## Left as they are

| mismatch | why |
|---|---|
| Clients cannot log in by a certificate | Not built. They log in with a password, inside TLS. |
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
