# A restore or an import that repeated a write undid a later one

- Row: none
- State: partly fixed
- Found by: an independent tester
- Cost: each `SLOTLOAD` keeps a `ONCE` outcome in memory for 75 s, which added 5.8% to an import of 800,000 small keys, so an import that only just fitted can end in `OOM`, as can `restore --keep-existing` on a full cluster; a restore stops if it cannot learn an outcome within 50 s

When a failover leaves a write's outcome unknown, the tools send it again. If the first attempt had been applied, and a client had since read that key and changed it, the repeat put the
old value back. With `--keep-existing` it brought back a key that had been deleted. We reproduced both with a relay that says `UNCERTAIN` for a write that it has passed on.

`gimbal restore` and `gimbal import` from Redis now send each `SLOTLOAD` under `ONCE`. They give up rather than repeat one whose outcome the servers may have forgotten.
`test_a_restore_that_repeats_a_write_undoes_no_later_one` fails without the fix.

**What remains.** `gimbal import --file` still repeats `SET` and its like with no name. Each command there is one write, so outcomes would take about as much memory as small records
themselves, and an import that fits today could end in `OOM`. For that reason it was not built. `test_an_import_of_a_file_that_repeats_a_write_undoes_no_later_one` is expected to fail.
