# Reading the files that people have

`gimbal import --file` read only commands, sent them as it went, and so left half of a bad file in the cluster.

**Checking first.** Reading twice would parse twice, and could not read a pipe or trust a file that changes. So the one pass puts its records in the queues by slot
that [the load needs anyway](bulk-data-by-slots.md), which spill to a temporary file. Nothing is sent before the end.

**Parsers.** libcsv in its strict mode, and simdjson's on-demand reader, which gives a number's own text. nlohmann's, which we have already, does not keep `-0`.
Text is checked as UTF-8 and never guessed at: UTF-16 gets a message that names it. Of 122 variants of three sample files, one was misread in silence,
with a space after each comma; that is now recognised by the header. A row of totals is loaded like any row, and another order of the columns gives another key.

**An append-only file is not a pipe.** The first plan was to send its commands. But `SET k v PXAT past` and then `PEXPIREAT k future`, which is any session that was renewed,
would lose the key, and an `INCR` would bring an expired one back for ever. Redis expires nothing while it loads. Putting deadlines off and mending them at the end would need a rule for
every command, and would still leave `RENAME` across slots. So `file/local_keys` runs the servers' own handlers on a table in the tool, at time 0, and the result is loaded as records.
That costs memory, as the Redis that wrote the file did.

**A pipe's commands** must act on what the cluster has, so the servers run them. The same table rehearses them, since only a handler knows its syntax. It forgets after 1 MiB,
so a `WRONGTYPE` between distant lines, or with a key of the cluster, used to stop the import halfway.

**So a second rehearsal goes slot by slot** (28547f0e), when the file has been read and before anything is sent. `EXISTS` asks about a slot's keys in batches, and those that exist are fetched with `DUMP`, or only their type if they are over 64 KiB.
A command is run again only if its keys exist or come more than once. It needs one slot's commands in memory. A file of plain `SET`s is spared it.
It costs an import of new `HSET`s up to a quarter of its speed for each core: 0.49 M a second in two runs, against 0.63 M on another day, since which the other formats have lost 10% or more. An import onto existing keys was not timed.

It cannot be complete. Other clients may write between the rehearsal and the load, a server may fill up, and scripts are not rehearsed. To load all or nothing in spite of those would take a transaction across slots.
