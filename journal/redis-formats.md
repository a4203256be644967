# One codec for Redis's formats

**The problem.** People have RDB files, Redis's tools speak `DUMP` and `RESTORE`, and there was no way back to Redis. All three need the same serialization.

## What was chosen

`src/command/rdb` reads one value in any encoding into a list of elements, and writes such a list. `RESTORE`, `DUMP`, `gimbal import --file` and `gimbal export` are thin users of it.
Debian's liblzf decompresses, and ISA-L has the checksum.

- **A value is read whole before any of it is stored**, so a malformed or oversized one changes nothing. The price is memory for the largest value of a file.
- **It writes only the plainest encodings**, at version 9 and without compression. The receiver packs them as it likes.
- **Fields that expire have no common form.** Redis and Valkey both use type 22, for different layouts. The version tells which one is being read. For writing, the user must choose.
  An export gets the lowest version that has its types, so it keeps a checksum for each header that it may end up with.
- **Streams, arrays and modules' values are parsed only to be passed over.** The import names them, loads the rest and exits with 1, as it does from a live Redis.
- **The way back is a file.** `SCAN`, `DUMP` and `RESTORE` were the first plan, but the limit on a request's work stops them at large collections, as below.

## Evidence

Redis 6.2, 7.4 and 8.8 and Valkey 9.1 wrote the samples in `src/transfer/corpus/rdb`, and the tests run Debian's 7.0. Redis 8.8 and Valkey 9.1 also took every sample key back, by `RESTORE` and from an export, with the expiry of fields.
No server before 6.2 was at hand. The encodings that only those wrote (zipmaps, lists in one ziplist, scores as digits) are tested on bytes made by hand, and no whole file of theirs was tried.

These times are from a shared machine, with three servers of one thread and a client in Python. Gimbal stores three copies, and Valkey 9.1 one. Each is the median of three, in ms.

| short elements | `DUMP` | Valkey's | `RESTORE` | Valkey's |
|---|---|---|---|---|
| a hash of 10 | 0.06 | 0.12 | 0.10 | 0.08 |
| a hash of 1,000 | 0.12 | 0.13 | 0.78 | 0.34 |
| a hash of 50,000 | 5.4 | 3.4 | 41 | 10 |
| a sorted set of 50,000 | 4.7 | 2.5 | 32 | 10 |
| a list of 50,000 | 3.4 | 1.0 | 19 | 0.8 |
| a hash of 100,000 | 10 | 9.1 | refused | 20 |
| a hash of 300,000 | refused | 37 | refused | 59 |

A file of 3 M strings of 100 bytes took 6.2 to 6.8 s to import, and Valkey 2.6 to 3.5 s to load. One of 1,000 took 0.03 s. One export of the 3 M took 5.0 s, and Valkey's `SAVE` 1.5 s.
That was before each shard had its own lane for bulk data.
