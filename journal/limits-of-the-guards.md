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
