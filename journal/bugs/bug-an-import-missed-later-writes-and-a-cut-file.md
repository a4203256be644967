# An import missed writes to its source, and a file that was cut

- Row: J16
- State: partly fixed
- Found by: [a list of what an import must check](../what-an-import-must-check.md)
- Cost: a rehearsal while writers run exits with 1

**Writes meanwhile.** With one writer that nobody had stopped, the import exited with 0 and lacked its writes. It now adds up the calls of writing commands in `INFO commandstats` before and after, and exits with 1 if they differ.
That counts what scripts call, and no expiry. The replication offset moves with pings and stands without replicas, and `rdb_changes_since_last_save` is reset by a save, so neither would do.
`--keep-existing` is for writers that write to both, and is exempt. A source that keeps no such counts shows nothing. The test is `test_only_a_write_to_the_source_meanwhile_is_a_failure`.

**A cut file cannot be noticed.** The first 50 commands of a file of 100 are, byte for byte, a whole file of 50 commands, which must be imported. The format is that of `redis-cli --pipe`, with no count and no end mark.
So whatever refuses the one refuses the other. The import prints how many commands it ran. `import_passes_a_file_cut_between_commands.py` shows it.
