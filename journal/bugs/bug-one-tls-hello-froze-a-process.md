# One TLS hello froze any process

- Row: S1
- State: fixed
- Found by: the outside review of 3e19b13
- Cost: a client must offer X25519, P-256 or P-384, and may list at most 256 ciphers, groups or signatures

A stranger's one hello of 125 KiB held a shard, a coordinator or a proxy for seconds, and servers were declared down. OpenSSL compares the
lists of a hello with each other in quadratic time, and nothing bounded them.

A callback now looks at the lengths of the lists before OpenSSL does anything with them. The groups are limited too, since the client
chooses the group and a key in the largest is costly.

`AHelloWithALongListIsRefused` in `src/crypto/tls_test.cc` fails without the fix. `ACostlyGroupIsRefused` passed without it too,
so the harm of a costly group is known only from reading.
