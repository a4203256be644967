# A killed restore or import keeps its memory

- Row: J54
- State: open
- Found by: a review of the documented limits
- Cost: none

An import was killed in the middle of a list of 30 MB. Ten seconds after a flush, 12 MB were still in use. The parts are under hidden keys, which last for `kLoadTimeoutMs`, and a flush walks only users' keys.

No fix has been built. A shorter time would fail loads that wait two minutes after an `OOM`, or for a capped move. Left to try: have a flush delete a load's hidden keys, and have the tools clean up on `SIGINT` and `SIGTERM`.

`killed_import_leaves_parts_that_no_flush_frees.py` shows it.
