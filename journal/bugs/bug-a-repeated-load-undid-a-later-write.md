# A restore or an import that repeated a write undid a later one

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: each named write keeps a `ONCE` outcome in memory for 75 s, which added 5.8% to an import of 800,000 small keys from Redis, and adds more to one from a file, where each command has its own. The outcomes of a long file can fill a small cluster, so that other clients get `OOM` too until they expire; a file that nearly filled it took 81 s instead of 14 s. Through a proxy, a file is imported at least five times more slowly. An import that does not fit says so up to two minutes later. A tool stops if it cannot learn an outcome within 50 s, or at any unknown outcome once it has met `OOM`

When a failover leaves a write's outcome unknown, the tools send it again. If the first attempt had been applied, and a client had since read that key and changed it, the repeat put the
old value back. With `--keep-existing` it brought back a key that had been deleted. We reproduced both with a relay that says `UNCERTAIN` for a write that it has passed on.

`gimbal restore` and `gimbal import` from Redis now send each `SLOTLOAD` under `ONCE`. They give up rather than repeat one whose outcome the servers may have forgotten.
`test_a_restore_that_repeats_a_write_undoes_no_later_one` fails without the fix.

That first fix left out `gimbal import --file`, and caused a new bug: an import from Redis that only just fitted ended in `OOM`, because of its own outcomes.

Now the courier gives the names, also to a file's `SET` and its like. From the first `OOM` on it sends writes with no name, and never repeats one of those whose outcome is unknown. A write
that may have been applied keeps its name. `OOM` is final only two minutes after the last named write, when the outcomes have gone. The import of 905,000 keys from Redis that had
failed now ends well, in 81 s. `test_an_import_of_a_file_that_repeats_a_write_undoes_no_later_one` and
`test_an_import_that_is_short_of_memory_drops_its_names_and_then_repeats_nothing` fail without this.

Servers that lack the command `ONCE`, as some of format 2 do, still get a file's `SET` again with no name. They cannot be in one cluster with servers of this release.
