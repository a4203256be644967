# One codec for Redis's formats, and reading the files that people have

People have RDB files and tables, Redis's tools speak `DUMP` and `RESTORE`, and there was no way back to Redis. `gimbal import --file` read only commands.

## RDB

`src/command/rdb` reads one value in any encoding into a list of elements, and writes such a list. `RESTORE`, `DUMP`, the import and the export are thin users of it. liblzf decompresses, and ISA-L has the checksum.

- **A value is read whole before any of it is stored**, so a malformed or oversized one changes nothing. The price is memory for a file's largest value.
- **It writes only the plainest encodings**, at version 9 and without compression. The receiver packs them as it likes.
- **Fields that expire have no common form.** Redis and Valkey both use type 22, for different layouts. The version tells which is being read; for writing, the user must choose.
  An export gets the lowest version that has its types, so it keeps a checksum for each header that it may end up with.
- **Streams, arrays and modules' values are parsed only to be passed over.** The import names them, loads the rest and exits with 1, as it does from a running Redis.
- **The way back is a file,** and not `SCAN` with `DUMP`: the limit on a request's work stops those at large collections.
- **Threads.** A file has no index of its keys. So one thread at a time skims ahead, with the same reader but unpacking nothing, and hands out pieces.

Redis 6.2, 7.4 and 8.8 and Valkey 9.1 wrote the samples in `src/transfer/corpus/import_file`. The encodings that only older servers wrote are tested on bytes that the test builds, and no whole file of theirs was tried.

## Checking a file first

| option | |
|---|---|
| send as it reads, as before | a bad line leaves half of the file in the cluster |
| read once, and spill what is sorted to a temporary file | needs the file's size again on disk, and reads that at random |
| **keep the first 256 MiB, check the rest, and read that again** | chosen: bounded memory, sequential reads, and no copy of an ordinary file. A large file is parsed twice |

A pipe or a gzip file cannot be read twice, so it is copied. zlib's `gzread` does both, on one thread.

## Rows

simdjson's on-demand reader gives a number's own text, so `1.10` and `-0` stay. libcsv, in its strict mode, parses each row that has a quote; it goes byte by byte, so other rows are only split at their delimiters.
A piece of CSV ends at a line's end after an even number of quotes. Text is checked as UTF-8, and never guessed at.

We tried 118 variants of three small files, as spreadsheets and editors save them. Two kinds were misread in silence, for one reason: the key was the first column, so another order of columns or of an object's names gave other keys.
Now a column named `id` or `key` is the key wherever it stands, and JSON with neither needs `--key`. A wrong key mostly repeats, so the import also counts the keys that do. A row of totals is loaded like any row.

The fuzzer ran 359,000 inputs under ASan and UBSan, and found nothing.
