# An import made its source evict keys

- Row: none
- State: fixed
- Found by: an independent model tester of the operator's tools
- Cost: one more command for each string, and two for each collection (not timed); a source that allows neither is read a key at a time; an import from a source that evicts for other reasons fails too

The import asked for 200 values at once. Redis counts unsent replies as used memory, so with values of 500 KB a source at 80% evicted a tenth of its keys, and the exit code was 0.

The import now asks for sizes first, with `STRLEN` or else `MEMORY USAGE`, and then for about 1 MiB at a time. A larger collection is read alone, in pages that begin with one element and
follow the size of the last. A string that is too long is left out unread. The import also fails if `evicted_keys` rose.

An independent model tester of that fix made a list of small elements and then large ones, which was read 100 MB at once. So at a source that evicts, a page now has no more elements than would fit
in half of its spare memory if each had 1 MiB. A full one is read an element at a time. A source that does not allow `INFO` shows neither its spare memory nor its evictions, so the import copies it and exits with 1, unless it is empty. Comparing `DBSIZE` was rejected: it cannot tell an eviction from an expiry.
The tests are the first two of `tests/test_import_sources.py`, and `test_a_source_that_hides_its_evictions_is_copied_but_not_vouched_for`.
