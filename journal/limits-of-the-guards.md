# Limits of the guards

These rows came from reading the documents. We tried each on the program, or say why not.

## Refuted

- **Slow connections occupy an HTTP port's threads (part of J43).** The document was out of date: one thread reads heads and bodies, and a worker gets only a whole request. `AConnectionThatHasNotSentItsBodyTakesNoThread` shows it.
- **Lua has no fuzzer (J41).** It has `command/script_fuzz.cc`, whose corpus every run of the tests replays. That anyone may send scripts where anyone may send `FLUSHALL` is by design, and no escape is known.
- **The guard against web pages was never tried with a browser (part of J46).** It holds in Chromium, at the admin API and at a clients' port: `tests/watching/test_foreign_pages.py`. DNS rebinding is still tried only without a browser.

## Open

No fix was built for these. Each that we considered breaks a promise or is a feature.

- **TLS is not demanded (J38, J39).** Clusters of 0.2.0 that follow its documents run without it, and a peer speaks either TLS or none. Demanding it would stop them, with no upgrade that rolls. Without TLS, `AUTH` is the only login that stock clients know, and it sends the password.
- **Users share the names of `ONCE` (J40).** Putting the user into the outcome's key would run a write twice if it is repeated across the upgrade, or through a proxy and then directly. A refusal is the lesser harm, and random client ids avoid it.
- **The proxy had no limits for each user (J42).** [Gateways and proxies now apply them](the-gateways-guards.md).
- **A flood of TLS hellos (J43).** Before the handshake a server cannot tell a user from a stranger, so it can only bound what each costs.
- **A crowd of costly requests (J44).** They take turns by connection, so 300 of them put seconds of work ahead of another's. Turns by user would help only where there are users, and a request's cost is not known before it has run. Rising budgets are left to try: each would throw away more work.

## The rules in 0.4.0

### What a stranger gets

| port | time | memory | also |
|---|---|---|---|
| clients | 5 s | 16 KiB of buffers | both hold again after `RESET`; five wrong passwords close the connection; of 4,096 strangers on a shard the oldest is closed |
| peers | 5 s | frames of 256 bytes | |
| HTTP | 2 s for a request's head, and 2 s for its body | 128 KiB | a connection gets a thread only once its whole request has arrived; of 256 that wait the oldest is closed; a request line has 1 KiB; only the headers that Gimbal uses are parsed, so there are no ranges or compressed bodies |

TLS's own state comes on top, and when the clients' memory is full, strangers are closed before any user until they hold only a sixteenth of it.
A TLS hello is refused if it names more than 256 ciphers, groups or signature algorithms, and keys are
exchanged only by X25519, P-256, P-384 or, where OpenSSL has it, X25519MLKEM768, so that no one handshake takes long.
Beyond a first few, a connection may update its keys once for each KiB of data, or it is closed.
This limits accidents and scanners, not a determined flood: enough hellos can keep new connections out. Keep the ports behind a firewall.

A web page cannot use an operator's browser against the HTTP ports. A request whose `Origin` is another site's is refused, and
changes must be `application/json`. Without a token the `Host` must also be an address, a name without dots or the process's
`--host`, which stops DNS rebinding. So a proxy in front must pass `Host` on unchanged, and needs a token if it has a name of its own.

Nor can a page or a link hide commands in a request to a clients' port. A connection that begins an HTTP request there, or a TLS hello where there is no TLS,
is closed before any of it is run.

A client cannot choose keys or fields that collide in a server's hash tables, which all use SipHash with a secret. The secret of the
index is derived from a random number that etcd, the peers and the files on disk hold, and no client is shown.

Peers, etcd and whoever holds the token are trusted entirely. Files on disk and backups are not encrypted.

### What TLS costs

Servers spend about 43% more CPU on each key, pipelined or not, and so serve about 30% fewer
([measured before 0.2.0](earlier-benchmarks.md#tls)).

Servers and proxies shake hands on threads of their own, with the newest client first, so a crowd that reconnects gets in at about 1,000 a second for each thread, and little work goes to clients that have given up.
A server has one for each core that its shards leave, from one to four. Clients of TLS 1.3 can resume for a week, or until that process restarts or reloads. Gimbal's do.
