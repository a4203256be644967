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
- Only 3.4.23 could be installed. 3.5 and 3.6 are untried.

## Names

A server needs a connection to *every* coordinator of a name, and not merely a way to try the next. `CoordinatorDirectory` gives each
address a number that it keeps. The first draft overlooked one coordinator with two addresses: it closes a shard's older connection when
a new one comes, so the two would have closed each other without end. It now keeps the older one open and ignores it.

## Settings

They were read as TOML, and the pieces glued with commas. A second `data-dir` could mean "replace" or be a slip, and the wrong guess starts
a server empty, so it is refused. So is an empty value. UTF-16 is refused by name, not decoded.

## Memory

The default under a limit is four fifths of it, or 192 MiB less if that is smaller: the process may pass its budget by a tenth, and a small
budget does not cover the 190 MiB that `docs/sizing.md` measured. With no limit it stays 4G, since the machine may be shared.
