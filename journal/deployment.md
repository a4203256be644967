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
budget does not cover the 190 MiB that [were measured](charging-for-memory.md#a-servers-budget). With no limit it stays 4G, since the machine may be shared.

## The rules in 0.4.0

### Configuration files

`gimbal server`, `gimbal coordinator` and `gimbal proxy` take `--config FILE`. Each line is a flag without its dashes:

```ini
name = s1
coordinators = 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400
memory = 64G
data-dir = /var/lib/gimbal/data
# A flag without a value is true or false.
insecure = false
```

A value runs to the end of its line, or to a `#` or `;` after a blank. Quotes keep those in it, and have no escapes. The command line
wins over the file, which is read once, at the start. An unknown name, a name that is set twice, or an empty or bad value ends the program
with the line's number and exit code 2. This file and those of users, tokens and passwords may have any system's line ends and a byte
order mark. UTF-16 and invisible spaces are refused. A setting must be UTF-8, with no curly quotes, no leading `~/` and no leading zero in a number.

### Names with several addresses

A name in `--coordinators`, `--at` or `--etcd` stands for all of its addresses, and is looked up again as they change; one name can
serve for up to eight coordinators. `gimbal status` warns of a server that reaches only one. `--host` must name one machine. If it has several addresses, others try each, and the process listens on one that is its own.

### The default budget

A server's `--memory` defaults to four fifths of its control group's limit, or that limit less 192 MiB if this is smaller. The limit is the lowest
`memory.max` or `memory.high` of that group and those above it, or cgroup v1's limit. Under v2 a container cannot see the groups above its own, so give `--memory` if only they have one. With no limit
it is 4G. More than the limit or the machine has is refused. Each thread maps 1.5 times the budget in addresses, so a server does not
start under a tight `ulimit -v` or strict overcommit. Records are left out of core dumps.

### Cores

A request's cost is mostly its packets', so it depends on how many requests share one. With eight reads to a write, and the
backups' work included:

| measured | CPU for each key | 225,000 a second would use |
|---|---|---|
| [loopback, saturated](epoll-or-io-uring.md), batches of 40 over three servers | 3.6 µs | 0.8 cores |
| [loopback, 50 M records](earlier-runs-at-scale.md#one-servers-share), 225,000 a second on each of three servers, one at a time | 12 to 17 µs | 2.7 to 3.8 cores, measured |
| saturated, one request at a time, in an earlier build | 17 µs | 3.7 cores |
| between machines at 55,000 a second in all, where most requests have to wake a shard; without the tunnel | 27 µs | 6.1 cores |

**Do not count on the first row.** An auction's 40 keys over 60 servers are hardly ever on one shard, unless hash tags put them
there. Four shards only just carry the load, with a p99 of 4.3 ms; five had 0.3 ms.

Moves keep their bound best at about half of saturation, and a real network costs more than loopback: so take eight shards. Take twelve on a network that charges for every packet, as the measured
tunnel did, where talking to 60 machines [halved what each could do](earlier-runs-at-scale.md#60-servers). Leave four more
cores for bulk I/O, the disk and the network's interrupts. Without a spare core, bulk data competes with requests, so [the pace](pace-by-spare-time.md#pace) makes moves much slower.

Gimbal's client [fills its packets](fuller-packets.md) when a shard has a queue, but that needs several requests in flight to one shard. A bidder that spreads 3,400 requests a second over 60 servers rarely has that.

A server counts as its cores the CPUs that it may run on or, if fewer, the whole cores of its container's CPU quota (cgroup v1 or v2), as of its
start. `--threads` is half of them by default, up to 16, and the log says if none is left to spare. With a `--data-dir`, give `--threads`: it cannot follow a new quota.

**A shard that has requests polls for more instead of sleeping**, which shortens every request and keeps its core fully busy. With the default, `--busy-poll auto`, it stops
3 ms after the last request. It does not poll on a server without a spare core, nor while other threads compete for its CPU. `--busy-poll off` saves the CPU time, and `on`
polls always. Judge a shard's load by `gimbal_busy_seconds_total`, not by its CPU use.

**Pin the shards with `--cpus`** where you can. Unpinned ones share their CPUs with whatever else runs, which slows moves down.
On a virtual machine whose memory is slow to fault in they also keep moved data on small pages, which cost about a tenth of their peak rate.
A server with a spare core of its own does so only for the part of a move that comes faster than huge pages can be faulted in.

A client needs one connection to each server, and a server deals its connections among its threads. So 4,000 bidders make 500 to each of eight shards.
4,000 to a shard [have been run](earlier-runs-at-scale.md#4000-connections), on three shards, at 40,000 requests a second each. They took a shard from about 42% busy to 57%, and doubled its p99, to 0.26 ms;
most of that tail is the clients' own timers, which only loopback charges to the server.

### Network

Four servers sent 24 MB/s in all for 55,000 requests a second: 440 bytes a request, with replication and headers. That makes
0.8 Gbit/s out of each of Kestrel's servers, and less coming in.

The rest of the link is for moves and repairs, which take what requests leave. A lost server's copies are 33 GB of keys and values.
One server pulled 200 MB/s between the measured machines: three minutes if it had to pull them all, and under half a minute over eight.
A move or a drain is [slower on a shard that is nearly full](pace-by-spare-time.md#pace).

### The control plane

With 1,000 servers of one shard the coordinator used up to 0.5 cores and 263 MB, and etcd 0.04 cores. Its work goes by shards and tablets,
and Kestrel has 480 to 720 shards, so three coordinators and five etcd members of two cores each are enough.

### How far the container files have been checked

**No container engine or Kubernetes node has run these files.** Rehearse them before you rely on them.

| what | how far it has been checked |
|---|---|
| The `Containerfile` | Its `RUN` step was run in a folder made by `debootstrap`. The program there, as the image's user, ran an empty cluster through a move. No image was built. |
| The Compose file | `docker compose config` accepts it. A test runs its command lines on separate hosts, and gets a working cluster. |
| The manifests | Kubernetes 1.34's API server accepts them, with strict validation. The Service `gateway` has not been before it. |
| Their command lines, credentials and probes | A test runs them on separate hosts. It rolls every StatefulSet and crashes a server, under [the history checker](../docs/promises.md). Each pod comes back at a new address. |
| Scheduling, disruption budgets, volumes, security settings, and the copying of the zone's label | Not run. |
| Kubernetes's DNS | Not run. In the test a name changes its address at once, where a real cluster may give the old one for some seconds. A server is not ready until its name leads the coordinator to it, so a rolling update waits that out. |

The tests are in `tests/faults/test_containers.py`, and read the files that you would apply.
